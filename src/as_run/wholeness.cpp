#include "as_run/wholeness.h"

namespace framelock {
namespace {

/// A router that has followed its schedule to within this of the air is up to date. One that has not may have
/// been cut off from two that go on cutting.
constexpr Duration kUpToDateWithin = 2s;

bool has_previous(const Volumes& volumes, const Volume& volume) {
  return volumes.contains(volume.head.previous) ||
         std::ranges::any_of(volumes, [&](const auto& other) { return volume.may_follow(other.second); });
}

/// A frame that seems far older than any row is one of a lower rate, so it sets no end.
ShowTime end_of(const AsRunSearch& search, const Show& show, ShowTime asked) {
  const ShowTime by_frames = search.frames_at(show.rate).second;
  return by_frames < day_of(asked - show.as_run_life) ? search.until : std::min(search.until, by_frames);
}

/// What the routers that have answered a search say between them.
class Testimony {
 public:
  Testimony(const Show& show, const AsRunQuery& query, ShowTime asked, const IndexByRouter& answers)
      : show_(show),
        asked_(asked),
        answers_(answers),
        volumes_(merge_volumes(answers)),
        searched_{std::max(query.bounds().first.first, query.search.from),
                  std::min(query.bounds().second.first + 1ns, end_of(query.search, show, asked))} {}

  const Volumes& volumes() const { return volumes_; }

  /// Whether they know of each of its volumes that the search could meet.
  bool know_all_volumes(const Production& production) const {
    std::set<Id> answering;
    int seen_it_come = 0;
    for (const auto& [router, index] : answers_) {
      answering.insert(router);
      seen_it_come += index.unstarted.contains(production.name) ? 1 : 0;
    }
    // What another production's routers have heard of it is always a little old.
    if (std::ranges::none_of(production.routers, [&](Id router) { return answering.contains(router); }))
      return false;
    bool is_followed = seen_it_come >= 2;
    for (const auto& [id, volume] : volumes_) {
      if (volume.production != production.name) continue;
      is_followed |= !volume.head.wind_back && volume.head.until >= aired_until(production.name);
      if (id == volume.head.root && !volume.is_past_known && could_hide_a_log(show_, production, answering) &&
          meets(volume, {{}, volume.head.started}))
        return false;
    }
    return is_followed;
  }

  /// Whether one of its routers knows that no others had taken it over by the end of the search.
  bool know_of_no_rival(const Production& production) const {
    return std::ranges::any_of(production.routers, [&](Id router) {
      const LogIndex* index = lookup(answers_, router);
      if (index == nullptr) return false;
      const ShowTime* ended = lookup(index->unleased, production.name);
      return ended == nullptr || *ended >= aired_until(production.name);
    });
  }

  bool have_all_rows(const Volume& volume) const {
    RowRuns held;
    std::vector<VolumeHead> accounts;
    for (const auto& [router, index] : answers_) {
      for (const RowRun& run : index.holdings.of(volume.head.id).rows) {
        if (!volume.head.wind_back || run.last_time < volume.head.wind_back->to) add_run(held, run);
      }
      if (const Volume* own = lookup(index.volumes, volume.head.id)) accounts.push_back(own->head);
    }
    return std::ranges::none_of(unsure_times(volumes_, volume, held, accounts, asked_),
                                [&](const TimeSpan& span) { return meets(volume, span); });
  }

  /// A disk that was put back to a snapshot passes for one that saw the volume end.
  bool lack_answers(VolumeId id, std::uint64_t commands) const {
    const Volume* volume = lookup(volumes_, id);
    return volume != nullptr && volume->has_ended && volume->commands < commands &&
           (volume->commands > 0 || volume->removed_at || latest_end(volumes_, *volume) < kEndOfTime) &&
           !has_left(*volume) &&
           meets(*volume, {volume->head.until,
                           std::min(latest_end(volumes_, *volume), volume->removed_at.value_or(kEndOfTime))});
  }

  /// Nobody who knows no volume of an era can tell since when it has been logging.
  bool know_of_era(const std::string& production, std::uint64_t era) const {
    return std::ranges::any_of(volumes_, [&](const auto& each) {
      return each.second.production == production && each.second.head.era >= era;
    });
  }

  bool have_missed(const Volume& seen) const {
    return !volumes_.contains(seen.head.id) && meets(seen, {{}, latest_end(volumes_, seen)});
  }

  /// A production that leaves the show together with its routers takes its log with it. If they saw it end,
  /// or were seen to stay, its log is still owed.
  bool has_left(const Volume& volume) const {
    const Volume* const* last = lookup(newest_, volume.production);
    return lookup_named(show_.productions, volume.production) == nullptr && !volume.removed_at &&
           (last == nullptr || !((*last)->has_ended || (*last)->removed_at)) &&
           std::ranges::none_of(volume.routers, [&](Id router) { return show_.nodes.contains(router); });
  }

 private:
  /// The end of the search, or of what is sure to have aired.
  ShowTime aired_until(const std::string& name) const {
    const Production* production = lookup_named(show_.productions, name);
    return std::min(searched_.until,
                    asked_ - kUpToDateWithin - (production != nullptr ? production->longest_delay() : 0ns));
  }

  bool meets(const Volume& volume, const TimeSpan& span) const {
    const ShowTime kept = kept_from(show_, volume, asked_);
    // A doubt that has no end expires with the last that is known of the volume.
    return (span.until != kEndOfTime || volume.last_heard_of() >= kept) &&
           span.meets({std::max(searched_.from, kept), aired_until(volume.production)});
  }

  const Show& show_;
  ShowTime asked_;
  const IndexByRouter& answers_;
  Volumes volumes_;
  std::map<std::string, const Volume*> newest_ = newest_volumes(volumes_);
  TimeSpan searched_;
};

}  // namespace

ShowTime latest_end(const Volumes& volumes, const Volume& volume) {
  ShowTime end = volume.over_by.value_or(kEndOfTime);
  const VolumeHead* next_of_its_root = nullptr;
  bool is_continued = false;
  for (const auto& [id, later] : volumes) {
    is_continued |= later.head.previous == volume.head.id;
    if (later.production != volume.production || later.head.started <= volume.head.started ||
        later.head.wind_back)
      continue;
    end = std::min(end, later.head.started);
    if (later.head.root == volume.head.root &&
        (next_of_its_root == nullptr || later.head.started < next_of_its_root->started))
      next_of_its_root = &later.head;
  }
  // A generation that the schedule has passed over answered nothing, unless it took an order to pass it.
  const bool was_passed_over =
      !is_continued && next_of_its_root != nullptr && next_of_its_root->previous != kUnknownVolume;
  return was_passed_over ? ShowTime() : end;
}

std::vector<TimeSpan> unsure_times(const Volumes& volumes, const Volume& volume, const RowRuns& held,
                                   std::span<const VolumeHead> accounts, ShowTime now) {
  const VolumeHead& head = volume.head;
  std::vector<TimeSpan> spans;
  for (const RowRun& gap : volume.gaps(held, now)) {
    TimeSpan span{gap.first_time, gap.last_time + 1ns};
    for (const VolumeHead& account : accounts) {
      if (account.rows < gap.first) span.from = std::max(span.from, account.until);
    }
    // Such rows are found by their places and by their dates.
    if (head.wind_back && span.until > head.wind_back->filed_at)
      span = {std::min(span.from, head.wind_back->filed_at),
              std::max(head.wind_back->to, head.last_row + 1ns)};
    spans.push_back(span);
  }
  if (volume.is_only_found()) return spans;
  if (head.previous != VolumeId{} && !has_previous(volumes, volume)) spans.push_back({{}, head.started});
  if (!volume.has_ended) spans.push_back({head.until, latest_end(volumes, volume)});
  return spans;
}

Volumes merge_volumes(const IndexByRouter& answers) {
  Volumes volumes;
  for (const auto& [router, index] : answers) {
    for (const auto& [id, volume] : index.volumes) volumes[id].merge(volume);
  }
  return volumes;
}

bool is_sought(const AsRunSearch& search, const std::string& production) {
  const auto is_its = [&](const NameOfTheDay& output) { return output.name.starts_with(production + '/'); };
  return (search.productions.empty() || search.productions.contains(production)) &&
         (search.outputs.empty() || std::ranges::any_of(search.outputs, is_its));
}

std::vector<std::string> doubted_productions(const Show& show, const AsRunQuery& query, ShowTime asked,
                                             const IndexByRouter& answers, const DeskKnowledge& desk) {
  const Testimony routers(show, query, asked, answers);
  std::set<std::string> unsure;
  for (const auto& [id, production] : show.productions) {
    if (!routers.know_all_volumes(production) || !routers.know_of_no_rival(production))
      unsure.insert(production.name);
  }
  for (const auto& [id, volume] : routers.volumes()) {
    if (!routers.has_left(volume) && !routers.have_all_rows(volume)) unsure.insert(volume.production);
  }
  for (const auto& [id, volume] : desk.seen) {
    if (!routers.has_left(volume) && routers.have_missed(volume)) unsure.insert(volume.production);
  }
  for (const auto& [id, commands] : desk.answered) {
    if (routers.lack_answers(id, commands)) unsure.insert(routers.volumes().at(id).production);
  }
  const auto check_eras = [&](const auto& eras) {
    for (const auto& [production, era] : eras) {
      if (!routers.know_of_era(production, era)) unsure.insert(production);
    }
  };
  check_eras(desk.eras);
  for (const auto& [router, index] : answers) check_eras(index.eras);
  std::erase_if(unsure, [&](const std::string& name) { return !is_sought(query.search, name); });

  std::vector<std::string> doubted;
  for (const Id id : show.production_order) {
    if (unsure.erase(show.name_of(id)) > 0) doubted.push_back(show.name_of(id));
  }
  doubted.insert(doubted.end(), unsure.begin(), unsure.end());
  return doubted;
}

}  // namespace framelock
