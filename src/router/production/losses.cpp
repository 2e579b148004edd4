#include "router/production/losses.h"

#include <fmt/format.h>

#include "router/level_moves.h"
#include "show/sources.h"
#include "wire/packed.h"

namespace framelock {
namespace {

/// An alarm has room for only so many.
constexpr std::size_t kMostSentences = 3;

/// Stands where a production's id would.
Id accepted_key(Id production) {
  return id_of(fmt::format("spoilt bookings of {}", static_cast<std::uint32_t>(production)));
}

/// Its lock and its next booking, in words.
std::vector<std::string> work_on(const OutputState& output, FrameNumber from) {
  std::vector<std::string> work;
  if (!output.locked_by.empty()) work.push_back("the lock of " + output.locked_by);
  const auto is_booking = [](const auto& cut) { return cut.second.is_booking(); };
  const auto next = std::find_if(output.cuts.lower_bound(from), output.cuts.end(), is_booking);
  if (next == output.cuts.end()) return work;
  const auto more = std::count_if(std::next(next), output.cuts.end(), is_booking);
  work.push_back(fmt::format("the booking of {} for frame {}{}", next->second.operator_name, next->first,
                             more > 0 ? fmt::format(" and {} more", more) : ""));
  return work;
}

std::string text_of(std::vector<std::string> sentences) {
  if (const std::size_t all = sentences.size(); all > kMostSentences) {
    sentences.resize(kMostSentences);
    sentences.push_back(fmt::format("There are {} such cases in all.", all));
  }
  return fmt::to_string(fmt::join(sentences, " "));
}

}  // namespace

std::string lost_with(const OutputState& output, FrameNumber from) {
  return fmt::to_string(fmt::join(work_on(output, from), ", and "));
}

Losses::Losses(schedule::Store& store, Id production, int place)
    : store_(store),
      production_(production),
      place_(place),
      accepted_(
          unpack<std::set<Id>>(store.load(accepted_key(production)).snapshot).value_or(std::set<Id>())) {}

std::string Losses::at_cold_start(const Show& show, const ScheduleState& state, FrameNumber from) const {
  std::vector<std::string> sentences = of_outputs(show, state, from, 0);
  for (const SpoiltBooking& booking : spoilt_bookings(show, state, from)) {
    if (accepted_.contains(booking.source)) continue;
    sentences.push_back(fmt::format(
        "The booking for frame {} on {} names a source that has gone or no longer fits, so it would not air.",
        booking.frame, show.name_of(booking.output)));
  }
  return text_of(std::move(sentences));
}

std::string Losses::at_rejoin(const Show& show, const ScheduleState& state, FrameNumber from) const {
  std::vector<std::string> sentences = of_outputs(show, state, from, 1);
  for (const Id output : moved_breakaways(store_, production_, state, from)) {
    sentences.push_back(
        fmt::format("Sound levels of {} have been removed or reordered, so its breakaway would be heard on "
                    "another. End that first.",
                    show.name_of(output)));
  }
  return text_of(std::move(sentences));
}

void Losses::accept(const Show& show, const ScheduleState& state, FrameNumber from) {
  std::set<Id> sources;
  for (const SpoiltBooking& booking : spoilt_bookings(show, state, from)) sources.insert(booking.source);
  if (std::exchange(accepted_, sources) != sources)
    store_.save(accepted_key(production_), {.snapshot = pack(sources)}, [] {});
}

std::vector<std::string> Losses::of_outputs(const Show& show, const ScheduleState& state, FrameNumber from,
                                            int dropped_by_others) const {
  std::vector<std::string> sentences;
  for (const auto& [id, held] : state.outputs) {
    if (std::ranges::count(held.dropped, true) - (held.dropped.at(place_) ? 1 : 0) < dropped_by_others)
      continue;
    const Output* output = lookup(show.outputs, id);
    if (output != nullptr && output->production == production_) {
      if (held.layers() != output->initial.size() &&
          (!held.locked_by.empty() || !held.cuts.rbegin()->second.id.sender.empty())) {
        sentences.push_back(
            fmt::format("{} has a new number of layers, so it would lose its switches, bookings and lock.",
                        output->name));
      }
      continue;
    }
    // A member that has never had the output says nothing against it.
    if (!held.listed.at(place_) && !held.dropped.at(place_)) continue;
    if (const std::string work = lost_with(held, from); !work.empty()) {
      sentences.push_back(
          fmt::format("An output has been removed, or renamed without `id`, so it would lose {}.", work));
    }
  }
  return sentences;
}

std::vector<Losses::SpoiltBooking> Losses::spoilt_bookings(const Show& show, const ScheduleState& state,
                                                           FrameNumber from) const {
  const Production& production = show.productions.at(production_);
  std::vector<SpoiltBooking> spoilt;
  for (const Id id : production.outputs) {
    const Output& output = show.outputs.at(id);
    const OutputState* held = lookup(state.outputs, id);
    if (held == nullptr || held->layers() != output.initial.size()) continue;
    const std::size_t levels = std::min(held->levels(), output.initial.size() + output.sound.size());
    for (auto cut = held->cuts.lower_bound(from); cut != held->cuts.end(); ++cut) {
      if (!cut->second.is_booking()) continue;
      const Sources sources = cut->second.on_its_levels(cut->second.cameras);
      for (std::size_t level = 0; level < levels; ++level) {
        if (is_named(sources, level) &&
            check_sources(show, production, output, only(level, sources[level], levels)))
          spoilt.push_back({id, cut->first, sources[level]});
      }
    }
  }
  return spoilt;
}

}  // namespace framelock
