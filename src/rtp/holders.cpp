#include "rtp/holders.h"

#include <fmt/core.h>

#include <fstream>
#include <utility>

#include "show/private_file.h"

namespace framelock::rtp {
namespace {

constexpr Duration kSavePeriod = 1min;

std::string place_of(const RtpInput& input) {
  return fmt::format("{}@{}", input.listen.to_string(), input.connected_at.time_since_epoch().count());
}

}  // namespace

Holders::Holders(std::filesystem::path file) : file_(std::move(file)) {
  if (file_.empty()) return;
  std::error_code missing;
  const auto saved = std::filesystem::last_write_time(file_, missing);
  follows_restart_ = !missing && saved > std::chrono::file_clock::now() - kLongestRestart;
  std::ifstream lines(file_);
  std::uint32_t flow = 0;
  for (std::string place, text; lines >> flow >> place >> text;) {
    holders_[Id{flow}].first = place;
    if (const auto from = Address::parse(text)) holders_[Id{flow}].second.insert(*from);
  }
}

std::set<Address> Holders::of(Id flow, const RtpInput& input) const {
  const std::scoped_lock lock(mutex_);
  const auto found = holders_.find(flow);
  return found != holders_.end() && found->second.first == place_of(input) ? found->second.second
                                                                           : std::set<Address>();
}

void Holders::note(Id flow, const RtpInput& input, const std::set<Address>& holder) {
  const std::pair noted(place_of(input), holder);
  const std::scoped_lock lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  if ((std::exchange(holders_[flow], noted) == noted && now < next_save_) || file_.empty()) return;
  next_save_ = now + kSavePeriod;
  saver_.save("Which senders hold the inputs", [this] { save(); });
}

void Holders::save() const {
  std::string text;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [flow, noted] : holders_) {
      for (const Address& from : noted.second)
        text += fmt::format("{} {} {}\n", static_cast<std::uint32_t>(flow), noted.first, from.to_string());
    }
  }
  write_private_file(file_, text);
}

}  // namespace framelock::rtp
