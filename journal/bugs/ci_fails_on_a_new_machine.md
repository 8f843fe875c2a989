# CI failed on a new machine

**Found by.** The acceptance checks.

**How it showed.** ESLint lacked `js-yaml`, and eleven tests against the kernel were skipped, which fails CI.

**Cause.** Debian's `eslint` only recommends `node-js-yaml`. Some kernels disable Multipath TCP in each new network namespace, and
the harness probed the host's.

**Fix.** It is installed by name, as are the modules of the formatter, which only a finding loads. Each test namespace enables Multipath TCP, and the probe runs in one. The host's
setting is not touched.

**Cost.** None.

**Test.** The eleven tests marked `kernel_mptcp` run and pass.
