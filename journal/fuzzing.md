# Fuzzer runs of release 0.1.0

`scripts/fuzz.sh` has 17 libFuzzer targets, built with ASan and UBSan. Each ran for at least a CPU-hour, in
several processes. All but `protocol_fuzz` ran for 62 CPU minutes at about commit e5cb256, with
477,000 (`transaction_service_fuzz`) to 229 million inputs (`resp_fuzz`). Only `history_file_fuzz` found a defect;
after the fix it ran for the full time.

The targets below are newer, or their decoders differ from that commit. They ran the decoders of commit 28b8c1a
and found no defect.

| Target | CPU minutes | Inputs |
|---|---|---|
| `protocol_fuzz` (PostgreSQL messages) | 108, about 42 of them to reload the corpus | 436,000 |
| `data_directory_fuzz` | 63 | 5,828,000 |
| `membership_fuzz` | 61 | 10,363,000 |
| `csv_fuzz` | 66 | 2,619,000 |
| `client_reply_fuzz` | 63 | 2,261,000 |
| `connection_fuzz` | 63 | 15,955,000 |
| `partition_state_fuzz` | 63 | 58,169,000 |
| `program_fuzz` | 63 | 8,073,000 |
| `storage_formats_fuzz` | 63 | 27,588,000 |
| `transaction_service_fuzz` | 63 | 406,000 |
