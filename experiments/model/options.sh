#!/bin/sh
# Builds the programs into FOLDER, with a node that reads its model server in another way. Run it from a checkout's root:
#
#     experiments/model/options.sh FOLDER "unpaced interval" && BIN=FOLDER experiments/model/bench.py 800
#
# The options are unpaced, unjoined, unframed and interval. journal/answers-by-the-tick.md has their figures.
set -eu
out=$(realpath -m "$1") tree=$(mktemp -d)
trap 'rm -r "$tree"' EXIT
cp -r ./*.go go.mod go.sum cmd internal "$tree"
sed "s/OPTIONS/$2/" experiments/model/options.patch | patch -s -p1 -d "$tree"
cd "$tree" && CGO_ENABLED=0 go build -trimpath -buildvcs=false -o "$out/" ./cmd/blindlot ./cmd/blindlot-node ./cmd/blindlot-relay
