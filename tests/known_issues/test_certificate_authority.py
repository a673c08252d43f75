"""The renewal of host certificates, as in docs/runbook.md, postpones the cluster's expiry."""

import ssl

import pytest

from harness.programs import run_program

ALERT_PERIOD_SECONDS = 30 * 86400  # Of TessdbCertificateExpiring.


def read_expiry_time(path):
    output = run_program(["openssl", "x509", "-noout", "-enddate", "-in", path]).stdout
    return ssl.cert_time_to_seconds(output.strip().removeprefix("notAfter="))


@pytest.mark.xfail(reason="DOC15: the authority expires with the first host certificates",
                   raises=AssertionError, strict=True)
def test_authority_expires_after_first_host_certificate(start_cluster):
    directory = start_cluster(initialize=False).directory
    assert (read_expiry_time(directory / "ca.crt")
            > read_expiry_time(directory / "host-127.0.0.1.pem") + ALERT_PERIOD_SECONDS)
