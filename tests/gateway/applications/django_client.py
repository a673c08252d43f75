"""Creates a table and charges an account with Django's ORM. The arguments are port and password."""

import sys

import django
from django.conf import settings
from django.db import connection, models, transaction

settings.configure(USE_TZ=True, DATABASES={"default": {
    "ENGINE": "django.db.backends.postgresql", "NAME": "postgres", "USER": "admin",
    "HOST": "127.0.0.1", "PORT": sys.argv[1], "PASSWORD": sys.argv[2]}})
django.setup()


class Account(models.Model):
    id = models.BigAutoField(primary_key=True)
    msisdn = models.CharField(max_length=15, unique=True)
    balance = models.DecimalField(max_digits=12, decimal_places=2, default=10)
    changed_at = models.DateTimeField(auto_now=True)

    class Meta:
        app_label = "charging"


with connection.schema_editor() as editor:
    editor.create_model(Account)
Account.objects.get_or_create(msisdn="4917")
with transaction.atomic():
    account = Account.objects.select_for_update().get(msisdn__startswith="49")
    account.balance = models.F("balance") - 3
    account.save()
print(Account.objects.aggregate(total=models.Sum("balance"))["total"],
      *connection.introspection.table_names())
