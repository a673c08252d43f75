"""PLP38. FN1, FN2: functions whose parameters have different domains are different overloads.

The catalog names a function by the base types. CREATE OR REPLACE of describe(imsi) silently
replaces describe(msisdn), whose callers then run the other body. The control's domains have
different base types.
"""

from reproductions.routines.support import run_cases


def make_cases(imsi_type):
    return {"result of the first overload": [
        "CREATE DOMAIN msisdn AS text", f"CREATE DOMAIN imsi AS {imsi_type}",
        *(f"CREATE OR REPLACE FUNCTION describe(value {domain}) RETURNS text LANGUAGE sql "
          f"RETURN '{domain}'" for domain in ("msisdn", "imsi")),
        ("SELECT describe('491'::msisdn)", ["msisdn"])]}


run_cases(make_cases("text"), make_cases("bigint"))
