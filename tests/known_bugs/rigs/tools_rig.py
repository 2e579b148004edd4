"""record_rig, with a show that a case edits as a dict. Its cameras are synthetic, so any frame rate will do."""
import csv
import io
import time

from record_rig import API, BASE, Plant, give_up, ip, keys, role_of, wait_for


def text_of(show):
    """`show` has nodes and productions, and perhaps fps, top, venue, and more keys for each node."""
    text = keys({"name": "tools", **show.get("top", {})})
    text += f'[video]\nfps = "{show.get("fps", 50)}"\nmbps = 0.2\n[network]\npaths = 2\ndelay_ms = 5\n'
    text += "[[venue]]\n" + keys({"name": "v", "address": f"{ip('v')}:{BASE}", "cameras": 4, **show.get("venue", {})})
    for hub in sorted({name.split("/")[0] for name in show["nodes"] if name != "v"}):
        tables = {}
        for name in (name for name in show["nodes"] if name.startswith(hub + "/")):
            more = {"listen": f"{ip(name)}:{API}"} if role_of(name) == "desk" else {}
            tables.setdefault(role_of(name), []).append(
                {"name": name.split("/")[1], "address": f"{ip(name)}:{BASE}", **more, **show.get(name, {})})
        text += "[[hub]]\n" + keys({"name": hub, **tables})
    return text + "".join("[[production]]\n" + keys(each) for each in show["productions"])


def production(name, seats, outputs=("o",), **more):
    return {"name": name, "routers": list(seats), "delay_ms": 300, "window_ms": 60, "carry": "all", "spares": [],
            "output": [{"name": each, "initial": "v/cam1"} for each in outputs], **more}


class Tools(Plant):
    def __init__(self, show, desk="a/desk"):
        super().__init__(text_of(show), desk)
        self.show = show

    def change(self, *flags):
        """Applies `show` as it now is: the command's exit status, and its words."""
        self.write(text_of(self.show))
        return self.run("apply", "show.toml", *flags)

    def must_change(self, *flags):
        return self.apply(text_of(self.show), *flags)

    def be_live(self, seconds=25):
        if not wait_for(self.is_live, seconds):
            give_up(f"the show is not live: {self.alarms()}")

    def be_held_by(self, schedule, seats, seconds=60):
        if not wait_for(lambda: self.seats().get(schedule) == set(seats), seconds, 0.2):
            give_up(f"the move did not end: {self.seats()}, {self.alarms()}")

    def book(self, output, camera, seconds=900):
        return self.cut(output, camera, frame=int((time.time() + 37 + seconds)) * int(self.show.get("fps", 50)))

    def state(self, output):
        found = self.outputs().get(output, {})
        return {"program": found.get("program"), "locked_by": found.get("locked_by"),
                "booked": [cut["cameras"] for cut in found.get("cuts", [])[1:] if cut.get("exact")]}

    def export(self, *flags):
        """`framelock as-run`: its exit status, and its rows."""
        status, text = self.run("as-run", *flags)
        return status, [row for row in csv.DictReader(io.StringIO(text[text.find("frame,"):])) if row.get("output")]
