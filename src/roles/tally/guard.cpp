#include "tally/guard.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "wire/codec.h"

namespace framelock {

void LampGuard::send_after_a_crash(const TallyWill& will) {
  thread_.post([this, will] {
    guard_.reset();
    if (will.empty()) return;
    const Buffer bytes = encode(will);
    const Descriptor file(checked(memfd_create("lamps", MFD_CLOEXEC), "guarding the lamps"));
    checked(write(file.get(), bytes.data(), bytes.size()), "guarding the lamps");
    std::array<int, 2> ends{};
    checked(pipe2(ends.data(), O_CLOEXEC), "guarding the lamps");
    const Descriptor far_end(ends[0]);
    lifeline_ = Descriptor(ends[1]);
    // A service manager stops what a crashed process leaves behind.
    const auto outlive = [] {
      sigset_t all;
      sigfillset(&all);
      return prctl(PR_SET_PDEATHSIG, 0) == 0 && pthread_sigmask(SIG_SETMASK, &all, nullptr) == 0;
    };
    guard_.emplace(
        Child::Wiring{
            .streams = {far_end.get(), file.get(), -1}, .program = this_program(), .prepare = outlive},
        std::vector<std::string>{"framelock", "guard-lamps"});
  });
}

void guard_lamps(TallyOutlet& outlet) {
  Buffer bytes(static_cast<std::size_t>(checked(lseek(STDOUT_FILENO, 0, SEEK_END), "reading the lamps")));
  checked(pread(STDOUT_FILENO, bytes.data(), bytes.size(), 0), "reading the lamps");
  const TallyWill will = decode<TallyWill>(bytes).value();
  char nothing = 0;
  checked(read(STDIN_FILENO, &nothing, 1), "waiting for the gateway");
  for (const auto& [to, datagrams] : will) outlet.send(to, datagrams);
}

}  // namespace framelock
