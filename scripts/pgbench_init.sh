#!/usr/bin/env bash
# Replaces `pgbench -i`, which needs TRUNCATE and one huge transaction: drops, creates and fills
# pgbench's four tables. It works with the gateway and with PostgreSQL.
#
# Usage: scripts/pgbench_init.sh SCALE [PSQL_ARGUMENT]...
source "$(dirname "$0")/common.sh"
handle_help_option "$@"

scale=${1:-}
if [[ ! $scale =~ ^[1-9][0-9]*$ ]]; then
  echo "SCALE is \"$scale\"; expected a positive integer" >&2
  exit 2
fi
shift

# Prints one COPY for each 10,000 rows. `format` receives the row's ID and its branch ID.
print_rows() {
  awk -v table="$1" -v rows_per_branch="$2" -v format="$3" -v scale="$scale" 'BEGIN {
    row_count = rows_per_branch * scale
    for (id = 1; id <= row_count; id++) {
      if (id % 10000 == 1) print "COPY " table " FROM STDIN (FORMAT csv);"
      printf format "\n", id, (id - 1) / rows_per_branch + 1
      if (id % 10000 == 0 || id == row_count) print "\\."
    }
  }'
}

{
  echo "SET client_min_messages = warning;"
  printf 'DROP TABLE IF EXISTS pgbench_%s;\n' branches tellers accounts history
  cat <<'SQL'
CREATE TABLE pgbench_branches (bid int PRIMARY KEY, bbalance int, filler char(88));
CREATE TABLE pgbench_tellers (tid int PRIMARY KEY, bid int, tbalance int, filler char(84));
CREATE TABLE pgbench_accounts (aid int PRIMARY KEY, bid int, abalance int, filler char(84));
CREATE TABLE pgbench_history (tid int, bid int, aid int, delta int, mtime timestamp,
                              filler char(22));
SQL
  print_rows pgbench_branches 1 '%d,0,'
  print_rows pgbench_tellers 10 '%d,%d,0,'
  print_rows pgbench_accounts 100000 '%d,%d,0,""'
} | psql --no-psqlrc --quiet --set=ON_ERROR_STOP=1 "$@"
