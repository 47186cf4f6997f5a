package launch

import "strings"

// An option is safe if it keeps nothing of a question, lets no question affect what another is told, drops no part of a prompt,
// gives the server no other options or code, and leaves its API as the node knows it. These lists are from llama.cpp's build 9222 and vLLM 0.36.
// journal/known-model-servers.md says why some others are left out.

// servers holds each kind's safe options. A comma parts an option's names, of which the first is the one in required.
var servers = map[Kind]struct {
	name string
	// valued take one value, and switches none.
	valued, switches string
	// required put the server on the node's socket, and turn off the caches that questions would share.
	required, requiredEnv []string
}{
	LlamaCPP: {
		name:     "llama.cpp",
		required: []string{"--host {socket}", "--cache-ram 0", "--slot-prompt-similarity 0"},
		valued: `--host --cache-ram,-cram --slot-prompt-similarity,-sps
			--model,-m --mmproj,-mm --lora --lora-scaled --alias,-a --pooling --embd-normalize --image-min-tokens --image-max-tokens
			--parallel,-np --ctx-size,-c --n-predict,--predict,-n --batch-size,-b --ubatch-size,-ub --timeout,-to
			--threads,-t --threads-batch,-tb --threads-http --cpu-mask,-C --cpu-range,-Cr --cpu-strict --prio --poll --numa
			--gpu-layers,--n-gpu-layers,-ngl --device,-dev --split-mode,-sm --tensor-split,-ts --main-gpu,-mg --override-tensor,-ot --n-cpu-moe,-ncmoe
			--fit,-fit --fit-target,-fitt --fit-ctx,-fitc --flash-attn,-fa --cache-type-k,-ctk --cache-type-v,-ctv --ctx-checkpoints,-ctxcp
			--rope-scaling --rope-scale --rope-freq-base --rope-freq-scale --yarn-orig-ctx
			--chat-template --chat-template-file --chat-template-kwargs --reasoning,-rea --reasoning-format --reasoning-budget
			--seed,-s --temp,--temperature --top-k --top-p --min-p --typical,--typical-p --repeat-penalty --repeat-last-n --presence-penalty --frequency-penalty`,
		switches: `--embeddings,--embedding --jinja --mlock --mmap --no-mmap --direct-io --no-direct-io --check-tensors --swa-full --cpu-moe,-cmoe
			--no-kv-offload,-nkvo --no-mmproj --no-mmproj-offload --no-repack --cont-batching,-cb --no-kv-unified --no-context-shift --no-warmup
			--no-cache-prompt --no-cache-idle-slots --no-slots --no-webui --no-ui --no-perf --offline --log-disable`,
	},
	VLLM: {
		name: "vLLM",
		// No salt reaches the cache of decoded photos.
		required: []string{"--uds {socket}", "--mm-processor-cache-gb 0"},
		// A schema may hold a user's words, and one that was compiled before takes no time. With this only the last one is kept.
		requiredEnv: []string{"VLLM_XGRAMMAR_CACHE_MB=0"},
		valued: `--uds --mm-processor-cache-gb
			--tokenizer --served-model-name --runner --convert --dtype --quantization,-q --load-format --seed --generation-config --override-generation-config
			--max-model-len --max-num-seqs --max-num-batched-tokens --long-prefill-token-threshold --max-logprobs --limit-mm-per-prompt --block-size --kv-cache-dtype
			--gpu-memory-utilization --kv-cache-memory-bytes --cpu-offload-gb --tensor-parallel-size,-tp --pipeline-parallel-size,-pp --attention-backend
			--chat-template --chat-template-content-format --default-chat-template-kwargs --tool-call-parser --reasoning-parser --uvicorn-log-level`,
		switches: `--enable-prefix-caching --no-enable-prefix-caching --enable-auto-tool-choice --enable-prompt-tokens-details --enforce-eager --enable-chunked-prefill --async-scheduling
			--enable-expert-parallel --language-model-only --disable-custom-all-reduce --disable-log-stats --disable-uvicorn-access-log --disable-fastapi-docs`,
	},
}

// deviceOptions are those in which a seat's replicas may differ. vLLM takes its devices from variables.
var deviceOptions = strings.Fields(`--device -dev --main-gpu -mg --tensor-split -ts --cpu-mask -C --cpu-range -Cr --threads -t --threads-batch -tb`)

// safeVariables choose devices, threads and measured libraries. Both servers read options from other variables.
var safeVariables = strings.Fields(`PATH LD_LIBRARY_PATH LANG LC_ALL TZ OMP_NUM_THREADS MKL_NUM_THREADS
	CUDA_HOME CUDA_VISIBLE_DEVICES CUDA_DEVICE_ORDER HIP_VISIBLE_DEVICES ROCR_VISIBLE_DEVICES HSA_OVERRIDE_GFX_VERSION GGML_VK_VISIBLE_DEVICES
	NCCL_P2P_DISABLE NCCL_IB_DISABLE NCCL_SOCKET_IFNAME GLOO_SOCKET_IFNAME PYTORCH_CUDA_ALLOC_CONF PYTHONDONTWRITEBYTECODE
	HF_HUB_OFFLINE TRANSFORMERS_OFFLINE DO_NOT_TRACK VLLM_NO_USAGE_STATS VLLM_HOST_IP VLLM_WORKER_MULTIPROC_METHOD VLLM_CPU_KVCACHE_SPACE VLLM_CPU_OMP_THREADS_BIND`)
