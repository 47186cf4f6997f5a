#!/usr/bin/env bash
# install.sh VLLM FOLDER adds the decoders of sound to the vLLM that "make vllm" has installed, in FOLDER/env, and fetches FOLDER/model.
set -euo pipefail
here=$(realpath "$(dirname "$0")")
base=$(realpath "$1/env")
rm -rf "$2"
mkdir -p "$2"
cd -P "$2"
"$base/bin/python" -m venv --system-site-packages --without-pip env
"$base/bin/uv" pip install --quiet --no-cache --no-deps --compile-bytecode --python env/bin/python av==19.2.0 scipy==1.17.1 soundfile==0.14.0 soxr==1.2.0
printf '#!%s\nfrom vllm.entrypoints.cli.main import main\n\nif __name__ == "__main__":\n    main()\n' "$PWD/env/bin/python" >env/bin/vllm
chmod +x env/bin/vllm
env/bin/python "$here/fetch.py" model
