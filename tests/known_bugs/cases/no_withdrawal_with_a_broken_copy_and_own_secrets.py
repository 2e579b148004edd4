"""With a broken show file, the token commands forget the machine's own `secrets` and `stores`.

Containers as in docs/containers.md. The desk's copy gets a slip. docs/security.md says that `token withdraw` and
`token list` still work then. With --control the copy is left whole.
"""
import time

from site_rig import Contained
from upkeep_rig import CONTROL, expect, finish, show_text

with Contained() as plant:
    plant.found(show_text())

    def token(*words):
        return plant.at("h/desk", "token", *words, "--show", plant.SHOW, as_node=True)

    anna = token("add", "anna", "-p", "p").out.strip()
    plant.take("p/out1", "v/cam2", anna)
    if not CONTROL:
        plant.give_file("h/desk", show_text(more="[[production"))
    listed = token("list")
    expect("`token list` names anna", f"status {listed.status}: {listed.out!r}", "anna" in listed.out)
    done = token("withdraw", "anna")
    time.sleep(2.5)
    status = plant.api("/v1/takes", {"changes": {"p/out1": ["v/cam3"]}}, anna)[0]
    expect("`token withdraw anna` ends her token", f"{done.text.splitlines()[-1]!r}, and her take gets {status}", status == 401)
    finish()
