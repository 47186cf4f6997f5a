# COMMIT is recorded in the node binary, and from there in its release's log entry.
COMMIT ?= $(shell git describe --always --dirty=.modified --abbrev=40 --exclude='*' 2>/dev/null || echo unknown)
VERSION ?= $(shell git describe --always --tags --abbrev=12 --dirty=.modified 2>/dev/null || echo unknown)
BIN ?= bin
DIST ?= dist
# Every file of an archive or an image has the commit's date.
SOURCE_DATE_EPOCH ?= $(shell git log -1 --format=%ct 2>/dev/null || echo 0)

# With the same source, Go version, system and processor family, these give the same bytes anywhere.
BUILD = CGO_ENABLED=0 GOFLAGS= GOEXPERIMENT= GOAMD64=v1 GOARM64=v8.0 go build -trimpath -buildvcs=false -ldflags=-buildid=
STAMP = -ldflags='-buildid= -X main.version=$(VERSION) -X main.commit=$(COMMIT)'

LINTER_VERSION = v2.15.0
LINTER = $(CURDIR)/.tools/golangci-lint-$(LINTER_VERSION)/golangci-lint
PYTHON_TOOLS = .tools/python
PYTHON_SCRIPTS = scripts/vllm scripts/whisper scripts/gpu scripts/sitting $(addprefix experiments/,admission cpu/stacks.py storm tail model/bench.py model/cut.py model/sizes.py)
PYTHON_SOURCES = clients/python interop/python experiments/clibrary experiments/model/phones interop/testdata $(PYTHON_SCRIPTS)
VLLM ?= $(CURDIR)/.tools/vllm
NPM_TOOLS = clients/npm/node_modules
MODULES = $(patsubst %/go.mod,%,$(wildcard ./go.mod */go.mod))

# The race detector needs a C compiler, which a machine with only Go lacks.
RACE = $(if $(filter 1,$(shell go env CGO_ENABLED)),-race)

# These packages compute for minutes on a simulated clock, so they give way to the tests that run in real time.
SIMULATED = internal/testkit/fleet/keystories internal/phone/scenario internal/operator/log/consensus internal/phone/draw internal/phone/simulation internal/operator/ledger/sim internal/operator/ledger/scenario \
	internal/server/scenario/broken internal/server/scenario/gateway internal/server/scenario/path internal/testkit/fleet internal/operator/controller/scenario

WORKLOADS ?= workloads
# The longest come first, so that side by side they end soonest.
DRILLS = $(addprefix drill-,sick-machines model rollout faults hostile hostile-rules hostile-hardware departures dead-relays short)

# Each fuzz test is a target, such as fuzz/internal/wire/bhttp/FuzzDecoder, or fuzz/./FuzzReceipt in the root package.
# Go 1.26 now and then fails a sound one with "context deadline exceeded" as its time ends, and saves no input (go.dev/issue/75804).
FUZZTIME ?= 1m
FUZZERS = $(shell grep -r --include='*_test.go' '^func Fuzz' ./*_test.go clients/convert internal | sed -E 's|^(.*)/[^/]*:func ([A-Za-z0-9]*).*|fuzz/\1/\2|')

.PHONY: build node demo demo-model model test lint unit unit-simulated unit-product unit-planner unit-drill unit-experiments
.PHONY: check simulate
.PHONY: vllm e2e-vllm whisper-test e2e e2e-quick e2e-year incidents selftest broken known fuzz interop helm cross drills waits dist images clients wheel npm npm-files lint-python lint-npm demo-web page clean

build: node
	$(BUILD) $(STAMP) -o $(BIN)/ ./cmd/blindlot ./cmd/blindlot-relay
	cd drill && $(BUILD) -o $(abspath $(BIN))/ ./cmd/blindlot-drill

node:
	$(BUILD) -tags commit.$(COMMIT) -o $(BIN)/ ./cmd/blindlot-node

demo: build
	go run ./scripts/demo $(BIN)/blindlot

demo-model: build
	go run ./scripts/demo --model $(BIN)/blindlot

# Needs Node.js. With MODEL=1 the page talks with the trained model.
demo-web: build page
	go run ./scripts/demo $(if $(MODEL),--model) --web $(DIST)/page $(BIN)/blindlot

# The chat page, beside the npm package's files.
page: PACKAGE = $(DIST)/page/package
page:
	rm -rf $(DIST)/page
	$(MAKE) npm DIST=$(PACKAGE)
	tar -xzf $(PACKAGE)/*.tgz -C $(DIST)/page --strip-components=1
	rm -r $(PACKAGE)
	cp clients/npm/page/* $(DIST)/page/

# Fetches the trained model, without which one test skips.
model:
	go run ./scripts/demo --fetch

# The quick gate. It leaves out the race detector, the packages that take a minute or more even with -short, and most of the simulation.
SLOW = e2e internal/operator/log internal/operator/ledger internal/audit/witness $(SIMULATED) internal/operator/controller/plan internal/testkit/world internal/deploy/provision deploy mobile
check: lint
	go test -short -p 8 $$(go list ./... | grep -v -e /e2e/ $(SLOW:%=-e blindlot/%$$))
	go test ./internal/testkit/fleet -run 'AZonesServers|APowerLoss|IsRestored|EachRegion'
	cd drill && go test -short ./check ./broken ./simulation/...

test: lint cross unit e2e selftest broken

$(LINTER):
	GOBIN=$(dir $@) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINTER_VERSION)

# golangci-lint runs gofmt too.
lint: $(LINTER)
	for m in $(MODULES); do (cd $$m && go vet ./... && $(LINTER) run --allow-parallel-runners ./...) || exit 1; done

$(PYTHON_TOOLS)/installed: clients/python/lint-requirements.txt
	python3 -m venv --clear $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check -r $<
	touch $@

# Needs Python 3.10 or later, so it is no part of lint.
lint-python: $(PYTHON_TOOLS)/installed
	$(PYTHON_TOOLS)/bin/ruff check --no-cache --config clients/python/ruff.toml $(PYTHON_SOURCES)
	$(PYTHON_TOOLS)/bin/ruff format --no-cache --config clients/python/ruff.toml --diff $(PYTHON_SOURCES)
	$(PYTHON_TOOLS)/bin/mypy --strict --cache-dir $(PYTHON_TOOLS)/cache clients/python/blindlot clients/python/build_backend.py
	$(PYTHON_TOOLS)/bin/mypy --strict --ignore-missing-imports --follow-imports=silent --cache-dir $(PYTHON_TOOLS)/cache $(PYTHON_SCRIPTS)

$(NPM_TOOLS)/installed: clients/npm/package-lock.json
	cd clients/npm && npm ci --include=dev --no-audit --no-fund --ignore-scripts --loglevel=error
	touch $@

# Needs Node.js, so it is no part of lint.
lint-npm: $(NPM_TOOLS)/installed $(LINTER)
	$(NPM_TOOLS)/.bin/tsc -p clients/npm/tsconfig.page.json
	$(NPM_TOOLS)/.bin/eslint --config clients/npm/eslint.config.js --max-warnings 0 clients interop/npm
	GOOS=js GOARCH=wasm $(LINTER) run --allow-parallel-runners ./clients/npm/wasm ./clients/convert

cross:
	GOOS=js GOARCH=wasm go vet ./clients/npm/wasm ./clients/convert
	GOOS=android GOARCH=arm64 CGO_ENABLED=0 go vet . ./mobile
	GOOS=ios GOARCH=arm64 CGO_ENABLED=0 go build . ./mobile
	GOOS=windows GOARCH=amd64 CGO_ENABLED=0 go build . ./cmd/blindlot-proxy
	GOOS=darwin GOARCH=arm64 go vet ./...
	cd drill && GOOS=darwin GOARCH=arm64 go vet ./...

unit: unit-simulated unit-product unit-planner unit-drill unit-experiments

unit-simulated:
	nice -n 19 go test $(RACE) -timeout 60m $(SIMULATED:%=./%)

unit-product:
	go test $(RACE) -p 6 -timeout 30m $$(go list ./... | grep -v -e /e2e -e /controller/plan $(SIMULATED:%=-e /%$$))

# The planner has no goroutines, and the race detector makes its simulations over ten times as slow.
unit-planner:
	nice -n 19 go test -timeout 30m ./internal/operator/controller/plan

unit-drill:
	cd drill && go test $(RACE) -p 2 -timeout 30m $$(go list ./... | grep -v -e /broken -e /cmd/)

unit-experiments:
	cd experiments && go test -p 2 ./...

# Two tests take minutes and little CPU, so CI runs them apart from the rest, beside other work.
e2e-quick: PART = -skip 'TestFourHundredDays|TestADayWithoutTheLog'
e2e-year: PART = -run 'TestFourHundredDays|TestADayWithoutTheLog'
e2e e2e-quick e2e-year:
	go test -count=1 -timeout 60m $(PART) ./e2e/...

# Installs a real vLLM for the CPU, and a model for it. Needs Linux on x86, micromamba and 5 GB.
vllm: $(VLLM)/installed

$(VLLM)/installed: $(wildcard scripts/vllm/*)
	rm -f $@
	scripts/vllm/install.sh $(VLLM)
	touch $@

e2e-vllm: vllm
	go test -count=1 -timeout 40m ./e2e -run RealVLLM -vllm $(VLLM)

# Voice notes from a browser, Node.js and Python, through the fabric to the smallest Whisper on that vLLM.
whisper-test: .tools/whisper/installed
	cd interop && go test -count=1 -timeout 30m -run Whisper . -whisper $(CURDIR)/.tools

.tools/whisper/installed: $(VLLM)/installed $(wildcard scripts/whisper/*)
	scripts/whisper/install.sh .tools/vllm $(@D)
	touch $@

# The runbook's incidents, under load. Needs Linux and promtool.
incidents:
	go test -count=1 -timeout 30m -parallel 4 ./e2e -run Incident -incidents

# The drill's own tests play load in real time, and fail if they cannot keep up.
selftest:
	cd drill && go test -count=1 -timeout 60m ./cmd/...

broken:
	cd drill && go test -count=1 -timeout 60m ./broken
	cd drill && go test -count=1 -timeout 60m ./simulation/broken

# Plays seeded schedules on the whole simulated fleet, on all cores, or with SCHEDULE=FILE one that a failure has printed.
# The schedule and the servers' log of each failure are kept in scratch/simulate.
SEEDS ?= 32
FIRST ?= 1
simulate:
	@mkdir -p scratch/simulate
	cd drill && go test -count=1 -timeout 0 ./simulation $(if $(SCHEDULE),\
		-run TestSchedule -v -artifacts -outputdir $(CURDIR)/scratch/simulate -schedule $(abspath $(SCHEDULE)),\
		-run TestSeeds -seeds $(SEEDS) -first $(FIRST) -failures $(CURDIR)/scratch/simulate)

# The scripts of open bugs. Some show only by chance, so this reports and never fails, and CI leaves it out. Needs Linux, root and what .ci/run installs.
known:
	PATH="$$PATH:$(CURDIR)/.tools/llama/bin:$(CURDIR)/.tools/kotlin/libexec/kotlin/bin:$(CURDIR)/.tools/kubernetes/bin" \
		go test -count=1 -timeout 2h -parallel 12 -v ./e2e/known -play

# Each takes one core for FUZZTIME. With -j they run side by side.
fuzz: $(FUZZERS)

fuzz/%:
	go test ./$(*D) -run '^$$' -fuzz '^$(*F)$$' -fuzztime $(FUZZTIME) -fuzzminimizetime 2s -parallel 1

# A test skips without what it needs: npm, nginx, kotlinc, qemu-aarch64, skopeo or umoci.
interop:
	cd interop && go test -count=1 -timeout 20m ./...

# The chart and the dashboards. Needs Linux, root, and on the PATH what .ci/run installs for them.
helm: build
	go test -count=1 -timeout 20m ./deploy -run 'TestChart|TestDashboards' -tools

# Needs Linux and root. With -j they run side by side, in about eight minutes.
drills: $(DRILLS)

# These time a phone's wait, each alone. They pass by 4 to 10 ms on a quiet machine, and a host that steals time can fail them, so CI leaves them out.
waits:
	$(MAKE) drill-mobile
	$(MAKE) drill-chats

drill-%: build
	@mkdir -p scratch
	$(BIN)/blindlot-drill run $(WORKLOADS)/$*.json --scale small --report scratch/$*.json >scratch/$*.log 2>&1; \
		status=$$?; grep -v answers/s scratch/$*.log; exit $$status

# Both take GOOS and GOARCH, and give the same bytes for the same commit and Go version.
dist:
	$(call package,archive,$(shell go env GOOS))

clients: wheel npm

# The npm package. Building it needs Node.js.
npm: npm-files
	cd packaging && GOOS= GOARCH= go run . -version $(VERSION) -commit $(COMMIT) -date $(SOURCE_DATE_EPOCH) \
		-bin $(abspath $(DIST)/npm) -out $(abspath $(DIST)) npm
	rm -rf $(DIST)/npm

# Its files. npm runs this when it installs the package from git.
npm-files: $(NPM_TOOLS)/installed
	rm -rf $(DIST)/npm
	GOOS=js GOARCH=wasm GOWASM= $(BUILD) -tags nethttpomithttp2 -ldflags='-buildid= -s -w' -o $(DIST)/npm/blindlot.wasm ./clients/npm/wasm
	GOOS=js GOARCH=wasm GOWASM= $(BUILD) -ldflags='-buildid= -s -w' -o $(DIST)/npm/convert.wasm ./clients/convert
	cp "$$(go env GOROOT)/lib/wasm/wasm_exec.js" $(DIST)/npm/
	$(NPM_TOOLS)/.bin/tsc -p clients/npm --outDir $(DIST)/npm

# The Python wheel, for Linux on GOARCH. Building it needs no Python.
wheel:
	GOOS=linux $(BUILD) -ldflags='-buildid= -s -w' -o $(DIST)/wheel/ ./cmd/blindlot-proxy
	GOOS=linux $(BUILD) -ldflags='-buildid= -s -w' -o $(DIST)/wheel/blindlot-convert ./clients/convert
	cd packaging && GOOS= GOARCH= go run . -version $(VERSION) -commit $(COMMIT) -date $(SOURCE_DATE_EPOCH) \
		-os linux -arch $(shell go env GOARCH) -bin $(abspath $(DIST)/wheel) -out $(abspath $(DIST)) wheel
	rm -r $(DIST)/wheel

include clients/phones.mk

images:
	$(call package,images,linux)

define package
	GOOS=$(2) $(MAKE) build BIN=$(DIST)/$(1)
	cd packaging && GOOS= GOARCH= go run . -version $(VERSION) -commit $(COMMIT) -date $(SOURCE_DATE_EPOCH) \
		-os $(2) -arch $(shell go env GOARCH) -bin $(abspath $(DIST)/$(1)) -out $(abspath $(DIST)) $(1)
	rm -r $(DIST)/$(1)
endef

clean:
	rm -rf bin dist scratch .tools
