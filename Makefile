# Each target installs the Debian packages that it needs, and only if some are missing.

# A compiler can take 1 GiB, so memory as well as cores limits how many run at once.
JOBS ?= $(shell awk -v cores=$$(nproc) '/MemTotal/ { n = int($$2 / 2^20); print n < 1 ? 1 : n < cores ? n : cores }' /proc/meminfo)
BUILD = cmake --build build -j $(JOBS)
TEST = tests/run.py --jobs $(JOBS)

.PHONY: all bench demo test test-programs known-bugs package lint asan tsan fuzz asan-programs tsan-programs fuzz-programs clean
.NOTPARALLEL:

all:
	@packaging/install-packages build
	@test -f build/build.ninja || cmake --preset release -DBUILD_TESTING=OFF --log-level=WARNING
	$(BUILD) --target framelock

demo: all
	@rm -rf build/demo
	build/framelock drill drills/demo.toml --out build/demo $$(test -t 0 && test -t 1 && echo --stay)

# Outside clients and linters. Some builds of Node.js bring their own npm, and conflict with Debian's.
node_modules: package-lock.json
	@command -v npm >/dev/null || packaging/install-packages node
	npm ci --ignore-scripts --no-audit --no-fund
	@touch $@

test-programs: node_modules
	@packaging/install-packages build test
	@cmake --preset release -DBUILD_TESTING=ON --log-level=WARNING
	$(BUILD)

# WITH names more suites for the same run, as in `make test WITH="known-bugs asan"`.
test: test-programs $(patsubst %,%-programs,$(filter-out known-bugs,$(WITH)))
	@$(TEST) release $(WITH)

# Each of these is expected to fail on the real program, and passes if it does.
known-bugs: test-programs
	@$(TEST) $@

# BENCH names the parts to run, as in `make bench BENCH="cost delay"`. All of them take about an hour, on 32 cores.
bench: all node_modules
	@packaging/install-packages bench
	$(BUILD) --target clock_contest one_camera emulator_load rtp_load full_logs
	bench/targets.py $(BENCH)

package: all
	@packaging/install-packages package
	cpack --config build/CPackConfig.cmake -B build

lint: test-programs
	@packaging/install-packages lint bench
	.ci/lint $(JOBS)

fuzz-programs: ONLY = --target fuzzers
asan-programs tsan-programs fuzz-programs: %-programs:
	@packaging/install-packages build test sanitize
	@cmake --preset $* --log-level=WARNING
	cmake --build build/$* -j $(JOBS) $(ONLY)

asan tsan fuzz: %: node_modules %-programs
	@$(TEST) $@

clean:
	rm -rf build
