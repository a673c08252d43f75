-- The two tables of FreeRADIUS that grow with every session, with an expiry. Load this file before
-- the package's schema.sql, which keeps these tables and adds their indexes. Choose the retention
-- times so that the rows fit in memory, and export the records that billing needs before then.

CREATE TABLE radacct (
    radacctid bigserial PRIMARY KEY,
    acctuniqueid text NOT NULL UNIQUE, acctsessionid text NOT NULL, class text,
    username text, realm text, calledstationid text, callingstationid text,
    nasipaddress inet NOT NULL, nasportid text, nasporttype text,
    acctstarttime timestamptz, acctupdatetime timestamptz, acctstoptime timestamptz,
    acctinterval bigint, acctsessiontime bigint, acctinputoctets bigint, acctoutputoctets bigint,
    acctauthentic text, acctterminatecause text, connectinfo_start text, connectinfo_stop text,
    servicetype text, framedprotocol text, framedinterfaceid text,
    framedipaddress inet, framedipv6address inet, framedipv6prefix inet, delegatedipv6prefix inet,
    -- The policy in accounting_policy.conf renews it with each record of the session.
    expires_at timestamptz DEFAULT now() + interval '30 days'
) WITH (expiry_column = 'expires_at');

CREATE TABLE radpostauth (
    id bigserial PRIMARY KEY,
    username text NOT NULL, pass text, reply text, class text,
    calledstationid text, callingstationid text,
    authdate timestamptz NOT NULL DEFAULT now(),
    expires_at timestamptz DEFAULT now() + interval '7 days'
) WITH (expiry_column = 'expires_at');
