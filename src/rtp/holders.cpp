#include "rtp/holders.h"

#include <fmt/core.h>

#include <fstream>
#include <utility>

#include "show/private_file.h"

namespace framelock::rtp {
namespace {

/// A line is `FLOW LISTEN@CONNECTED~LIFE ADDRESS/LEG!`. Releases up to 6.0.0 wrote no life and no leg.
constexpr char kLifeMark = '~';
constexpr char kLegMark = '/';
constexpr std::string_view kPassesForClosed = "!";

std::string place_of(const RtpInput& input, std::uint64_t life) {
  return fmt::format("{}@{}{}{:x}", input.listen.to_string(), input.connected_at.time_since_epoch().count(),
                     kLifeMark, life);
}

}  // namespace

std::uint64_t life_of(const Show& show, Id source) {
  const std::uint64_t* const added = lookup(show.turnover.added, source);
  return static_cast<std::uint64_t>(show.id) + (added != nullptr ? *added : 0);
}

Holders::Holders(std::filesystem::path file) : file_(std::move(file)) {
  if (file_.empty()) return;
  std::ifstream lines(file_);
  std::uint32_t flow = 0;
  for (std::string place, text; lines >> flow >> place >> text;) {
    auto& [noted_place, holder] = holders_[Id{flow}];
    noted_place = place;
    holder.pass_for_closed = text.ends_with(kPassesForClosed);
    const std::size_t leg_at = text.find(kLegMark);
    const auto from = Address::parse(text.substr(0, std::min(leg_at, text.find(kPassesForClosed))));
    if (!from) continue;
    holder.addresses.insert(*from);
    if (leg_at != std::string::npos) holder.legs[*from] = text[leg_at + 1] == '1' ? 1 : 0;
  }
  if (!holders_.empty()) saver_.watch(file_, [this] { save_soon(); });
}

HoldersPorts Holders::of(Id flow, const RtpInput& input, std::uint64_t life) const {
  const std::string place = place_of(input, life);
  const std::scoped_lock lock(mutex_);
  const auto* const noted = lookup(holders_, flow);
  const bool is_its_own =
      noted != nullptr && (noted->first == place || noted->first == place.substr(0, place.find(kLifeMark)));
  return is_its_own ? noted->second : HoldersPorts();
}

void Holders::follow(const Show& show) {
  const std::scoped_lock lock(mutex_);
  if (std::erase_if(holders_, [&](const auto& entry) { return !show.flows.contains(entry.first); }) > 0 &&
      !file_.empty())
    save_soon();
}

void Holders::note(Id flow, const RtpInput& input, const HoldersPorts& holder, std::uint64_t life) {
  const std::pair noted(place_of(input, life), holder);
  const std::scoped_lock lock(mutex_);
  const bool has_changed =
      holder.addresses.empty() ? holders_.erase(flow) > 0 : std::exchange(holders_[flow], noted) != noted;
  if (!has_changed || file_.empty()) return;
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
        const std::size_t* const leg = lookup(noted.second.legs, from);
        text += fmt::format("{} {} {}{}{}\n", static_cast<std::uint32_t>(flow), noted.first, from.to_string(),
                            leg != nullptr ? fmt::format("{}{}", kLegMark, *leg) : "",
                            noted.second.pass_for_closed ? kPassesForClosed : "");
      }
    }
  }
  write_private_file(file_, text);
  saver_.watch(file_, [this] { save_soon(); });
}

}  // namespace framelock::rtp
