# Sourced by ./run and ./test: installs what is missing, and does nothing when nothing is.

as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# Takes PACKAGE=PROOF pairs. A proof is a command or a file pattern; its absence calls for the
# package.
need_packages() {
  local pair missing=()
  for pair in "$@"; do
    command -v "${pair#*=}" >/dev/null || compgen -G "${pair#*=}" >/dev/null ||
      missing+=("${pair%%=*}")
  done
  ((${#missing[@]} > 0)) || return 0
  if ! command -v apt-get >/dev/null; then
    echo "note: without apt-get, these must be installed by hand if the build asks for them:" \
      "${missing[*]}" >&2
    return 0
  fi
  echo "Installing ${missing[*]}" >&2
  as_root apt-get update -qq >&2 || true
  # Where the distribution has no clang 14, its default version does as well.
  apt-cache show libclang1-14 >/dev/null 2>&1 || missing=("${missing[@]/#libclang*/libclang-dev}")
  as_root env DEBIAN_FRONTEND=noninteractive apt-get -o DPkg::Lock::Timeout=300 install -y -qq \
    --no-install-recommends "${missing[@]}" >&2
}

# Takes the rustup components that are needed beside cargo.
need_rust() {
  local component cargo_bin=${CARGO_HOME:-$HOME/.cargo}/bin
  command -v cargo >/dev/null || PATH=$cargo_bin:$PATH
  if ! command -v cargo >/dev/null; then
    echo "Installing Rust with rustup" >&2
    need_packages curl=curl ca-certificates=/etc/ssl/certs/ca-certificates.crt || return
    curl --proto '=https' -sSf https://sh.rustup.rs | sh -s -- -y --no-modify-path >&2 || return
  fi
  for component in "$@"; do
    cargo "${component#rust}" --version >/dev/null 2>&1 ||
      rustup component add "$component" >&2 || return
  done
}

# RocksDB is C++, and its bindings are generated with libclang. redis-cli is for trying things out.
need_build_tools() {
  need_packages g++=c++ make=make redis-tools=redis-cli \
    'libclang1-14=/usr/lib/llvm-*/lib/libclang.so*' \
    'libclang-common-14-dev=/usr/lib/llvm-*/lib/clang/*/include/stddef.h' &&
    need_rust "$@"
}

# Servers whose hash fields can expire, for the test of moving. Debian's Redis is too old for that.
need_newer_redises() {
  local package prefix
  for package in redis-server=8.8.0 valkey-server=9.1.0; do
    prefix=$(realpath -m "${CARGO_TARGET_DIR:-target}/$package")
    [[ -x $prefix/bin/${package%=*} ]] ||
      micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge "$package" >&2
    export NEWER_REDISES+=$prefix/bin/${package%=*}:
  done
}

# An S3 server, for the test of backups. Debian has none, so it comes from conda-forge.
need_seaweedfs() {
  local prefix
  prefix=$(realpath -m "${CARGO_TARGET_DIR:-target}/seaweedfs")
  PATH=$PATH:$prefix/bin
  command -v weed >/dev/null ||
    micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge seaweedfs=4.18 >&2
}

# For the test of the Helm chart.
need_helm() {
  local prefix
  prefix=$(realpath -m "${CARGO_TARGET_DIR:-target}/helm")
  PATH=$prefix/bin:$PATH
  [[ -x $prefix/bin/helm ]] || micromamba create --yes --quiet --prefix "$prefix" \
    --channel conda-forge kubernetes-helm=4.2.0 go-yq=4.53.2 >&2
}
