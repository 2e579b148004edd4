"""A token for one production can tell which names exist in another's part of the show.

docs/api.md says that a name outside a token's sight gets 403, whether or not the show has it. Takes do that. But
starts, page edits, and a socket's watch, meters and listen give 403 for a real name and 400 for a false one. A page
edit by id also spells out the present name of a hidden camera. With --control only takes and locks are asked.
"""
from control_rig import CONTROL, Cluster, text_of
from rig import expect, finish

text = text_of([{"name": "p", "outputs": 1, "venues": ["v"]}, {"name": "q", "outputs": 1, "venues": ["w"]}],
               [{"name": "v", "cameras": 2}, {"name": "w", "cameras": 2}], video={"sound_channels": 2})
with Cluster(text, venues=("v", "w"), tokens={"nick": ["-p", "p"]}) as show:
    link = show.socket(who="nick")
    post = lambda path, body: show.call(path, body, who="nick")[0]
    say = lambda body: (link.ask(body, 2) or {}).get("status")
    asks = [("take", "w/cam1", "w/cam9", lambda name: post("/v1/takes", {"changes": {"p/out1": [name]}})),
            ("lock", "q/out1", "q/out9", lambda name: post("/v1/locks", {"output": name, "locked": True}))]
    if not CONTROL:
        asks += [("start", "q", "zz", lambda name: post("/v1/starts", {"production": name})),
                 ("page edit", "w/cam1", "w/cam9", lambda name: post("/v1/page-edits", {"pages": {"a": [name]}})),
                 ("watch", "w/cam1", "w/cam9", lambda name: say({"type": "watch", "cameras": [name]})),
                 ("meters", "q/out1", "q/out9", lambda name: say({"type": "meters", "outputs": [name]})),
                 ("listen", "q/out1", "q/out9", lambda name: say({"type": "listen", "output": name}))]
    for what, real, false, ask in asks:
        answers = ask(real), ask(false)
        expect(f"{what}: one status for {real}, which exists, and {false}, which does not", answers, answers[0] == answers[1])
    if not CONTROL:
        hidden = next(each for each in show.api("/v1/show")["cameras"] if each["name"] == "w/cam2")
        answer = show.call("/v1/page-edits", {"pages": {"a": [hidden["id"]]}}, who="nick")
        expect("a page edit by a hidden camera's id does not name it", answer, hidden["name"] not in str(answer))
finish()
