# A cancel removed another booking of its number

**Found by** the test of clients' records.

**How it showed.** A rundown that numbers from 1 at each run booked twice under one name. One cancel removed both.

**Cause.** A name is free again after 30 s, but a booking stands for up to 48 h.

**Fix.** A booking counts the later ones that have taken its name. A cancel by name is refused while one with a count waits, and a cancel by frame tells the two apart. The console then cancels by frame. A booking that was merely sent twice is still one.

**Test.** `Namesakes.*`, `cancel_removes_another_booking_of_its_number`.

**Cost.** Such a program must cancel by frame. Each booking reads the cuts that wait once more.

**Wrong guesses.** To give the name to the newer booking. Whoever meant the older would lose one booking and see the other air.
