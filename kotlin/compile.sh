#!/usr/bin/env bash
# Compiles Kotlin sources of the library, and adds their classes to JAR, which holds the binding. It prints the path of the coroutines' jar.
set -euo pipefail
jar=${1:?usage: compile.sh JAR CLASSPATH SOURCES...}
classpath=$2
shift 2
classes=$(mktemp -d)
trap 'rm -rf "$classes"' EXIT
coroutines=$(find "$(dirname "$(realpath "$(command -v kotlinc)")")/.." -name kotlinx-coroutines-core-jvm.jar -print -quit)
kotlinc -Werror -Xexplicit-api=strict -jvm-target 11 -module-name blindlot -cp "$jar:$coroutines:$classpath" -d "$classes" "$@"
jar --update --file "$jar" -C "$classes" .
echo "$coroutines"
