// Asking the machine's name service without being held up by it. Each question has a thread of its own.
#pragma once

#include <vector>

#include "time/time.h"
#include "wire/address.h"

namespace framelock {

/// A name's addresses, without ports. Nothing at all if no name server answered.
using NameAnswer = std::optional<std::vector<Address>>;

/// From /etc/hosts and DNS, however long that takes.
NameAnswer ask_system(const std::string& name);
/// Waits a second at most, or only a moment while an earlier question is still unanswered.
NameAnswer ask_briefly(const std::string& name);
/// Never waits. It gives an answer that has come since the last call, and asks again once in each `period`.
NameAnswer ask_in_background(const std::string& name, Duration period);

}  // namespace framelock
