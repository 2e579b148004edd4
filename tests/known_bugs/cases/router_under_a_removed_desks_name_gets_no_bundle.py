"""A desk named "spare" is removed, and its machine comes back as a router of that name. `framelock secrets` keeps the desk's bundle,
and says that every node has one. `apply` then refuses the file. Until desks had keys of their own this worked. --control: another name."""
from apply_rig import API, CONTROL, Show, expect, finish, place, plain_show

show = plain_show()
show["hub"][0]["desk"].append(place(9, name="spare", listen=f"127.0.0.1:{API + 1}"))
with Show(show) as s:
    s.bring_up()
    show["hub"][0]["desk"].pop(), s.apply(show, quiet=True)
    show["hub"][0]["router"].append(place(9, name="other" if CONTROL else "spare"))
    s.write(show), print(s.run("secrets", "show.toml"))
    status, said = s.apply(show, quiet=True)
    expect("the file is applied", said.splitlines()[-1], status == 0)
finish()
