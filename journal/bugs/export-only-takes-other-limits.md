# `export --only` took other limits than the first run had

**Found by** a model that read the code.

**How it showed.** Nothing compared `--name` and `--period`, so late customers could be invoiced for other limits than the rest.

**Cause.** The file of `--set-aside` held only the time.

**Fix.** It holds those options too.

**Cost.** A file that 0.6.0 wrote with those options must be finished with that release's command line.

**Test.** The test of `--set-aside` in `BillingCommandsTest`.
