#pragma once

namespace framelock {

/// Has the allocator keep freed memory for a second, and not 25 ms, before it gives it back to the kernel.
/// That interrupts every core on which the process runs, and the next frame would only ask for it again.
void keep_freed_memory();

}  // namespace framelock
