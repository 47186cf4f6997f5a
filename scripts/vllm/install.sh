#!/bin/bash
# install.sh FOLDER installs vLLM for an x86 CPU with AVX2 into FOLDER/env, and a small tuned model into FOLDER/model.
# It needs Linux and micromamba, and takes about 5 GB.
#
# The makers' build for x86 needs triton-cpu and the source of oneDNN, which are not published as packages. So this builds
# the kernels of their runner for other CPUs, which needs neither. The API server, parsers, scheduler and caches are unchanged.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
version=$(sed -n 's/^vllm==//p' "$here/requirements.txt")
source_digest=bed160ade6d9683b1001be352e5c8f23a32173185044aca96a8d0f23223f369a

rm -rf "$1/env" "$1/model" "$1/vllm-$version"
mkdir -p "$1"
cd -P "$1"
env=$PWD/env
site=$env/lib/python3.11/site-packages
micromamba create --quiet --yes --prefix "$env" --channel conda-forge \
	python=3.11 'pytorch=2.13.0=cpu_mkl*' 'torchvision=*=cpu*' libnuma 'gxx_linux-64=14' pip
"$env/bin/pip" install --quiet --root-user-action=ignore uv==0.14.1
"$env/bin/uv" pip install --quiet --no-cache --no-deps --python "$env/bin/python" -r "$here/requirements.txt"

HF_HUB_DISABLE_PROGRESS_BARS=1 OMP_WAIT_POLICY=passive "$env/bin/python" "$here/teach.py" model &
teaching=$!
trap 'kill $teaching 2>/dev/null || true' EXIT

"$env/bin/python" "$here/source.py" "vllm-$version.tar.gz" "$source_digest" | tar xz "vllm-$version/csrc"
(
	cd "vllm-$version/csrc/cpu"
	"$env/bin/python" generate_cpu_attn_dispatch.py >/dev/null
	sed '692,739d' torch_bindings.cpp >bindings.cpp # These lines bind oneDNN's operators.
	compiler=$env/bin/x86_64-conda-linux-gnu-g++
	mv sgl-kernels/fla.cpp .
	printf '%s.cpp\n' cpu_attn fla cpu_fused_moe bindings activation utils block_table input_batch spec_decode_utils layernorm \
		mla_decode pos_encoding mamba_cpu topk_topp_exact dynamic_4bit_int_moe_cpu cpu_isa sampling_kernels fp8_quant |
		xargs -n1 -P"$(nproc)" "$compiler" -c -std=gnu++20 -O2 -w -fPIC -fopenmp -mf16c -mavx2 \
			-DVLLM_CPU_EXTENSION -DVLLM_STANDALONE_CPU_MRV2 -DTORCH_EXTENSION_NAME=_C -DPy_LIMITED_API=3 \
			-I.. -Isgl-kernels -I"$env/include" -I"$env/include/python3.11" -I"$env/include/torch/csrc/api/include"
	find "$site/vllm" \( -name '*.so' -o -name vllm-rs \) -delete # These are built for CUDA.
	"$compiler" -shared -fopenmp ./*.o -o "$site/vllm/_C.abi3.so" -L"$env/lib" -Wl,-rpath,"$env/lib" -ltorch -ltorch_cpu -lc10 -lnuma
)
rm -r "vllm-$version"
cp "$site/vllm/_C.abi3.so" "$site/vllm/_C_AVX2.abi3.so"
cp "$site/vllm/_C.abi3.so" "$site/vllm/_C_AVX512.abi3.so"

# vLLM picks its platform by its own version, and the runner by these two conditions.
sed -i "s/^Version: $version\$/Version: $version+cpu/" "$site/vllm-$version.dist-info/METADATA"
sed -i 's/if cls.get_cpu_architecture() == CpuArchEnum.X86 and not HAS_TRITON:/if False:/
	s/return not HAS_TRITON and cls.get_cpu_architecture() != CpuArchEnum.X86/return True/' "$site/vllm/platforms/cpu.py"

# A confined server cannot write bytecode, and would compile its Python at each start.
"$env/bin/python" -m compileall -qq -j "$(nproc)" "$site" || true # Some packages ship files that are not meant to compile.
wait $teaching
