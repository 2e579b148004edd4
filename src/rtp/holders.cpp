#include "rtp/holders.h"

#include <fmt/core.h>

#include <fstream>
#include <utility>

#include "show/private_file.h"

namespace framelock::rtp {
namespace {

/// After an address.
constexpr std::string_view kPassesForClosed = "!";

std::string place_of(const RtpInput& input) {
  return fmt::format("{}@{}", input.listen.to_string(), input.connected_at.time_since_epoch().count());
}

}  // namespace

Holders::Holders(std::filesystem::path file) : file_(std::move(file)) {
  if (file_.empty()) return;
  std::ifstream lines(file_);
  std::uint32_t flow = 0;
  for (std::string place, text; lines >> flow >> place >> text;) {
    auto& [noted_place, holder] = holders_[Id{flow}];
    noted_place = place;
    holder.pass_for_closed = text.ends_with(kPassesForClosed);
    if (const auto from = Address::parse(text.substr(0, text.find(kPassesForClosed))))
      holder.addresses.insert(*from);
  }
  if (!holders_.empty()) saver_.watch(file_, [this] { save_soon(); });
}

HoldersPorts Holders::of(Id flow, const RtpInput& input) const {
  const std::scoped_lock lock(mutex_);
  const auto found = holders_.find(flow);
  return found != holders_.end() && found->second.first == place_of(input) ? found->second.second
                                                                           : HoldersPorts();
}

void Holders::note(Id flow, const RtpInput& input, const HoldersPorts& holder) {
  const std::pair noted(place_of(input), holder);
  const std::scoped_lock lock(mutex_);
  if (std::exchange(holders_[flow], noted) == noted || file_.empty()) return;
  save_soon();
}

void Holders::save_soon() {
  saver_.save("Which senders hold the inputs", [this] { save(); });
}

void Holders::save() {
  std::string text;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [flow, noted] : holders_) {
      for (const Address& from : noted.second.addresses) {
        text += fmt::format("{} {} {}{}\n", static_cast<std::uint32_t>(flow), noted.first, from.to_string(),
                            noted.second.pass_for_closed ? kPassesForClosed : "");
      }
    }
  }
  write_private_file(file_, text);
  saver_.watch(file_, [this] { save_soon(); });
}

}  // namespace framelock::rtp
