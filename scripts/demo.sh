#!/usr/bin/env bash
# Installs missing packages, builds, and starts a cluster sized to this machine. Then runs the telco
# workload while a node is killed and rejoins, verifies the data and cleans up.
#
# Usage: scripts/demo.sh [BASE_PORT]
source "$(dirname "$0")/common.sh"
handle_help_option "$@"

core_count=$(($(nproc) < 32 ? $(nproc) : 32))
group_count=$((core_count < 8 ? 2 : core_count * 3 / 8))
node_count=$((group_count * 2))
subscriber_count=$((core_count * 15625))
rate=$((core_count * 250000 / 32))

# Prints a tessdb command and runs it.
run_tessdb() {
  print_heading "tessdb $*"
  tessdb "$@"
}

clean_up() {
  if [[ -n ${generator_pid:-} ]]; then
    kill "$generator_pid" 2>/dev/null && wait "$generator_pid"
  fi
  tessdb cluster stop --dir "$directory" --force
  rm -rf "$directory"
}

install_packages "${BUILD_PACKAGES[@]}" "${DEMO_PACKAGES[@]}"
build_preset release tessdb
PATH=$PROJECT_DIRECTORY/build/release:$PATH
directory=$(mktemp -d "$PROJECT_DIRECTORY/build/demo-XXXXXX")
export TESSDB_CONFIG=$directory/cluster.toml
trap 'set +e; clean_up' EXIT

run_tessdb cluster start --dir "$directory" --nodes "$node_count" --base-port "${1:-7600}"
run_tessdb bench load --subscribers "$subscriber_count"

print_heading "tessdb bench run --rate $rate --duration 15"
tessdb bench run --rate "$rate" --duration 15 &
generator_pid=$!
sleep 5
print_heading "Killing node 1 with SIGKILL"
kill -KILL "$(tessdb status --json | jq '.nodes[0].pid')"
sleep 2
run_tessdb status
sleep 2
run_tessdb cluster start --dir "$directory"
wait "$generator_pid"
generator_pid=

run_tessdb bench verify
print_heading "Node 1 was killed and rejoined under load, and every answer was right"
