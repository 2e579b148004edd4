# A test of the console tapped a button that had just been replaced

**Found by** a run of all the tests, once in two.

**How it showed.** `LiveConsole.Choices` failed with "Element is not visible", as it tapped a greyed Cancel.

**Cause,** by reading. The test booked a cut and tapped at once. The page rebuilt that row when it heard of the booking, between the look-up and the tap.

**Fix.** The test waits for the booking's row. It asserts the same.

**Cost.** None.
