#include "rtp/holders.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <utility>

#include "show/private_file.h"

namespace framelock::rtp {

Holders::Holders(std::filesystem::path file) : file_(std::move(file)) {
  if (file_.empty()) return;
  std::ifstream lines(file_);
  std::uint32_t flow = 0;
  for (std::string text; lines >> flow >> text;) {
    if (const auto holder = Address::parse(text)) holders_[Id{flow}] = *holder;
  }
  thread_.every(250ms, [this] { save(); });
  thread_.start();
}

Holders::~Holders() {
  thread_.stop();
  save();
}

std::optional<Address> Holders::of(Id flow) const {
  const std::scoped_lock lock(mutex_);
  const auto found = holders_.find(flow);
  return found != holders_.end() ? std::optional(found->second) : std::nullopt;
}

void Holders::note(Id flow, const Address& holder) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(holders_[flow], holder) != holder) is_saved_ = file_.empty();
}

void Holders::save() try {
  std::string text;
  {
    const std::scoped_lock lock(mutex_);
    if (std::exchange(is_saved_, true)) return;
    for (const auto& [flow, holder] : holders_)
      text += fmt::format("{} {}\n", static_cast<std::uint32_t>(flow), holder.to_string());
  }
  write_private_file(file_, text);
} catch (const std::exception& error) {
  spdlog::warn("cannot note which senders hold the inputs: {}", error.what());
}

}  // namespace framelock::rtp
