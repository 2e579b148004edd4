#include "schedule/last_commands.h"

#include <algorithm>

#include "schedule/command.h"

namespace framelock {
namespace {

using Shared = LastCommands::Shared;

auto find_output(auto& records, Id output) {
  return std::ranges::find_if(
      records, [&](const Shared& each) { return std::ranges::binary_search(each.outputs, output); });
}

void erase_records(LastCommands& commands, const auto& is_to_go) {
  for (auto at = commands.by_origin.begin(); at != commands.by_origin.end();) {
    std::erase_if(at->second, is_to_go);
    at = at->second.empty() ? commands.by_origin.erase(at) : std::next(at);
  }
}

}  // namespace

const LastCommand* LastCommands::find(std::uint64_t origin, Id output) const {
  const auto records = by_origin.find(origin);
  if (records == by_origin.end()) return nullptr;
  const auto record = find_output(records->second, output);
  return record != records->second.end() ? &record->last : nullptr;
}

LastCommand LastCommands::get(std::uint64_t origin, Id output) const {
  const LastCommand* last = find(origin, output);
  return last != nullptr ? *last : LastCommand{};
}

void LastCommands::put(std::uint64_t origin, Id output, const LastCommand& last) {
  std::vector<Shared>& records = by_origin[origin];
  if (const auto old = find_output(records, output); old != records.end()) {
    old->outputs.erase(std::ranges::lower_bound(old->outputs, output));
    if (old->outputs.empty()) records.erase(old);
  }
  auto alike = std::ranges::find(records, last, &Shared::last);
  if (alike == records.end()) alike = records.insert(alike, Shared{last, {}});
  alike->outputs.insert(std::ranges::lower_bound(alike->outputs, output), output);
}

void LastCommands::forget(const std::function<bool(const LastCommand&)>& is_old) {
  erase_records(*this, [&](const Shared& record) { return is_old(record.last); });
}

void LastCommands::forget_outputs(const std::function<bool(Id)>& is_gone) {
  for (auto& [origin, records] : by_origin) {
    for (Shared& record : records) std::erase_if(record.outputs, is_gone);
  }
  erase_records(*this, [](const Shared& record) { return record.outputs.empty(); });
}

bool LastCommands::is_well_formed() const {
  const auto is_sound = [](const Shared& record) {
    return is_frame(record.last.frame) && is_frame(record.last.tick) &&
           std::ranges::is_sorted(record.outputs);
  };
  return std::ranges::all_of(by_origin,
                             [&](const auto& each) { return std::ranges::all_of(each.second, is_sound); });
}

}  // namespace framelock
