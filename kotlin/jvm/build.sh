#!/usr/bin/env bash
# Builds the Kotlin library and its binding for a JVM on Linux, where tests can run them without a phone.
# It writes OUT/blindlot.jar, OUT/libgojni.so and the coroutines' jar. It needs Go, a C compiler, a JDK and kotlinc.
set -euo pipefail
mkdir -p "${1:?usage: build.sh OUT}"
out=$(realpath "$1")
here=$(realpath "$(dirname "$0")")
home() { dirname "$(dirname "$(realpath "$(command -v "$1")")")"; }
jdk=$(home javac)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"

# gobind runs in a module of its own, which keeps its many dependencies out of the client's.
export GOFLAGS=-mod=mod
cp "$here/../../go.sum" .
go mod init binding 2>/dev/null
go mod edit -require golang.org/x/mobile@v0.0.0-20261011034528-197770444867 \
	-require larchmere.example/blindlot@v0.0.0 -replace "larchmere.example/blindlot=$here/../.."
go run golang.org/x/mobile/cmd/gobind -lang=go,java -outdir=. larchmere.example/blindlot/mobile

# The generated JNI code is Android's only by its files' names and two flags.
for file in src/gobind/*_android.{c,go}; do mv "$file" "${file/_android/_jni}"; done
sed -i '/#cgo .*\(-Werror\|-llog\)/d' src/gobind/seq_jni.go
# Go's threads never end, so one that has called back into the app must not keep the JVM alive.
sed -i 's/->AttachCurrentThread(/->AttachCurrentThreadAsDaemon(/' src/gobind/seq_jni.c
cp -R "$here/android" src/gobind/
CGO_CPPFLAGS="-D__GOBIND_ANDROID__ -I$jdk/include -I$jdk/include/linux -Wno-incompatible-pointer-types" CGO_ENABLED=1 \
	go build -buildmode=c-shared -o libgojni.so ./src/gobind

cp libgojni.so "$out/"
find "$(home kotlinc)" -name kotlinx-coroutines-core-jvm.jar -exec cp {} "$out/" \;
find java "$here/android" -name '*.java' -exec javac --release 11 -nowarn -d classes {} +
kotlinc -Werror -Xexplicit-api=strict -jvm-target 11 -cp "classes:$out/kotlinx-coroutines-core-jvm.jar" -d classes "$here/../src/main/kotlin"
jar --create --file "$out/blindlot.jar" -C classes .
