# shellcheck shell=bash
# Sourced from the repository's root. Installs the packages of clients/ as a user would, with what
# their tests and the examples need, in $libraries.

source scripts/install.sh
need_packages python3-pip=pip3 npm=npm maven=mvn default-jdk-headless=javac golang-go=go

built=$(realpath -m "${CARGO_TARGET_DIR:-target}")
libraries=$built/libraries
mkdir -p "$libraries"
export PYTHONPATH=$libraries/python
# ./test installs them once, while it builds.
[[ ! -v LIBRARIES_ARE_INSTALLED ]] || return 0

pip3 install --quiet --disable-pip-version-check --root-user-action ignore --upgrade \
  --target "$libraries/python" redis==8.2.1 limits==5.8.0 'psycopg[binary]==3.2.10' ./clients/python

# npm takes a folder with the same version for installed.
rm -rf examples/node/node_modules/onetrip-ioredis
npm install --loglevel=error --no-package-lock --no-audit --no-fund --prefix examples/node
ln -sfn "$PWD/examples/node/node_modules" "$libraries/node_modules"

mvn --quiet --batch-mode -f clients/java install
mvn --quiet --batch-mode -f examples/java dependency:copy-dependencies \
  -DoutputDirectory="$libraries/java"
mvn --quiet --batch-mode -f clients/tests/wallets dependency:copy-dependencies \
  -DoutputDirectory="$libraries/lettuce"

go build -C examples/go -o "$libraries/" . ./cluster
