"""A model's usage replaces the estimate, also after a close (CL32).

The caller is PID 1, as in a container, so the kernel ignores the SIGTERM that it sends itself after its close. Its
stream goes on, and the usage says 700 tokens where the estimate was 1000. CONTROL=1: it sends no signal.
"""

import callers_kit
from callers_kit import figures, model_limits, node_caller, python_caller, start_nodes
from harness import verdict

PYTHON = """
import os, signal, time
from tallyhall import Client, ModelCall

client = Client(os.environ["URL"])
with client.stream_reservation("python", {"input_tokens": 1000, "output_tokens": 9}) as hold:
    call = ModelCall(hold, "word" * 1000)
    client.close()
    if os.environ.get("CONTROL") != "1":
        signal.raise_signal(signal.SIGTERM)
    time.sleep(1)
    call.openai({"object": "chat.completion.chunk", "choices": [], "usage": {"prompt_tokens": 700, "completion_tokens": 1}})
print(os.getpid())
"""
NODE = """
import { Client, ModelCall } from "tallyhall";

const client = new Client(process.env.URL);
await client.withStreamReservation("node", { input_tokens: 1000, output_tokens: 9 }, {}, async (hold) => {
  const call = new ModelCall(hold, "word".repeat(1000));
  await client.close();
  if (process.env.CONTROL !== "1") process.kill(process.pid, "SIGTERM");
  await sleep(1000);
  call.openai({ object: "chat.completion.chunk", choices: [], usage: { prompt_tokens: 700, completion_tokens: 1 } });
});
console.log(process.pid);
process.exit();
"""


class FirstProcess(callers_kit.Caller):
    def __init__(self, command, **options):
        super().__init__(["unshare", "--pid", "--kill-child", *command], **options)


callers_kit.Caller = FirstProcess
start_nodes()
billed = {}
for language, start, source in (("python", python_caller, PYTHON), ("node", node_caller, NODE)):
    model_limits(language)
    caller = start(source)
    caller.expect("1")
    caller.wait()
    billed[language] = figures(language)["input_tokens"]
    print(language, "logged", repr(caller.log()))
verdict(f"700 tokens are billed as {billed}", set(billed.values()) != {700})
