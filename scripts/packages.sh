# shellcheck shell=bash
# shellcheck disable=SC2034  # The scripts that source this file use the lists.
# Every Debian 12 package that the project needs, and a function that installs them.

BUILD_PACKAGES=(
  ccache
  cmake
  g++
  libabsl-dev
  libbenchmark-dev
  libboost-context1.81-dev
  libboost1.81-dev
  libcli11-dev
  libfmt-dev
  libgmock-dev
  libgtest-dev
  libjemalloc-dev
  liblz4-dev
  libmicrohttpd-dev
  libpg-query-dev
  libpq-dev
  libprotobuf-c-dev
  libspdlog-dev
  libssl-dev
  libtomlplusplus-dev
  liburing-dev
  libxxhash-dev
  mold
  ninja-build
  nlohmann-json3-dev
  pkgconf
  prometheus-cpp-dev
  zlib1g-dev
)

# For the Python package in harness/, which the tests and the benchmarks share.
HARNESS_PACKAGES=(
  iproute2
  nftables
  python3
  python3-psutil
  strace
)

POSTGRES_PACKAGES=(postgresql-15 postgresql-client-15)

PACKAGING_PACKAGES=(dpkg-dev file)

TEST_PACKAGES=(
  "${HARNESS_PACKAGES[@]}"
  "${POSTGRES_PACKAGES[@]}"
  e2fsprogs
  "${PACKAGING_PACKAGES[@]}"
  freeradius
  freeradius-postgresql
  freeradius-utils
  golang-github-jackc-pgx-v4-dev
  golang-go
  kamailio
  kamailio-postgres-modules
  libpostgresql-jdbc-java
  lintian
  openjdk-17-jdk-headless
  mount
  openssl
  prometheus
  pgbouncer
  python3-asyncpg
  python3-django
  python3-psycopg
  python3-psycopg2
  python3-pytest
  python3-pytest-timeout
  python3-pytest-xdist
  python3-sqlalchemy
  spin
  sysbench
  tzdata
)
# Debian's npm conflicts with the Node.js packages of other distributors, which include it.
command -v npm >/dev/null || TEST_PACKAGES+=(npm)

DEMO_PACKAGES=(jq)
# Without python3-munkres, apt chooses python3-scipy, whose Boost 1.74 conflicts with 1.81.
PLOT_PACKAGES=(python3-matplotlib python3-munkres)
VALKEY_PACKAGES=(python3-redis)
FUZZ_PACKAGES=(clang libclang-rt-14-dev llvm)
LINT_PACKAGES=(clang-format clang-tidy flake8 git jq mypy shellcheck)

# Debian's Python packages are visible only to Debian's interpreter.
PYTHON=/usr/bin/python3

# Installs those of the given packages that are missing. Uses sudo unless the caller is root.
install_packages() {
  local package missing_packages=() apt_command=(env DEBIAN_FRONTEND=noninteractive apt-get -qq)
  if ! command -v dpkg-query >/dev/null; then
    echo "dpkg-query not found; assuming that equivalents of these packages are installed: $*" >&2
    return
  fi
  local installed_packages
  installed_packages=$(dpkg-query --show --showformat='${db:Status-Status} ${Package}\n')
  for package in "$@"; do
    grep -qxF "installed $package" <<<"$installed_packages" || missing_packages+=("$package")
  done
  if ((${#missing_packages[@]} == 0)); then
    return
  fi
  echo "Installing ${missing_packages[*]}" >&2
  ((EUID == 0)) || apt_command=(sudo "${apt_command[@]}")
  "${apt_command[@]}" update >&2
  "${apt_command[@]}" -o DPkg::Lock::Timeout=300 install --no-install-recommends \
    "${missing_packages[@]}" >&2
}
