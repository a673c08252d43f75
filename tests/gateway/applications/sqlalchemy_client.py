"""Creates tables and charges an account with SQLAlchemy's defaults. The argument is a URL."""

import sys

import sqlalchemy as sql
from sqlalchemy import orm

Base = orm.declarative_base()


class Account(Base):
    __tablename__ = "account"
    id = sql.Column(sql.Integer, primary_key=True)
    balance = sql.Column(sql.Numeric(12, 2), nullable=False)
    entries = orm.relationship("Entry")


class Entry(Base):
    __tablename__ = "entry"
    id = sql.Column(sql.Integer, primary_key=True)
    account_id = sql.Column(sql.ForeignKey("account.id"), index=True)
    amount = sql.Column(sql.Numeric(12, 2))


engine = sql.create_engine(sys.argv[1])
for _ in range(2):
    Base.metadata.create_all(engine)
with orm.Session(engine) as session:
    session.add(Account(balance=10))
    session.commit()
    account = session.query(Account).filter_by(id=1).with_for_update().one()
    account.balance -= 3
    account.entries.append(Entry(amount=3))
    session.commit()
    print(account.balance, session.query(Entry).join(Account).count(),
          *sorted(sql.inspect(engine).get_table_names()))
