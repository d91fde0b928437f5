# The JVM's warnings were printed amid a command's JSON

A model saw two fault scripts fail to parse the output of `restore --json`, which began with a bracket and a time. They ran in containers that shared `/tmp`, where a JVM warns if another has its process id. That warning was not kept, so `-XX:+UseLargePages` was used to show another.

**Cause.** The JVM logs its own warnings to standard output by default. That would also spoil an exported CSV file.

**Fix.** The launcher sends them to standard error.

**Test.** `testing/release/run`.
