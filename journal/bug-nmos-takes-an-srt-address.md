# NMOS connected an input to an SRT camera's address

**Found by.** The test of control clients.

**How it showed.** It answered 200, and the camera went dark.

**Cause.** Only streams that NMOS offers were compared.

**Fix.** SRT cameras' addresses are compared too. `check` lists their listeners, and finds their clashes. A listener whose host is a name is not compared.

**Test.** The case `nmos_input_takes_an_srt_cameras_address`, and `Clashes.AnSrtListener*`.
