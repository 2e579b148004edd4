#include "backup/gather.h"

#include <fmt/format.h>

#include "as_run/message.h"
#include "schedule/ledger.h"

namespace framelock::backup {
namespace {

class Gatherer {
 public:
  Gatherer(ShowTime now, const Version& version, const Ask& ask, const TakeRows& take_rows)
      : show_(read_show(version)), ask_(ask), take_rows_(take_rows), contents_{now, version} {}

  /// The schedules come before the log, so that the log has every row which they have made.
  Contents gather() && {
    for (const Id id : show_->node_order) {
      if (show_->nodes.at(id).role != Role::kRouter) continue;
      if (std::optional<Answer> survey = ask(id, Survey{})) surveys_[id] = *std::move(survey);
    }
    for (const Id id : show_->production_order) read_schedule(show_->productions.at(id));
    std::map<Id, Holdings> offered;
    for (const auto& [router, survey] : surveys_) {
      contents_.tokens.merge(survey.tokens);
      read_pages(router);
      offered[router] = read_index(router);
    }
    for (const auto& [router, holdings] : offered) read_rows(router, holdings);
    judge_log(offered);
    // Each of these is on two routers at the least.
    std::erase_if(silent_, [&](Id router) { return has_handed_over(router); });
    if (silent_.size() >= 2) {
      lack("pages, tokens and logs of ended productions that only {} have, since those do not answer",
           names_of(silent_));
    }
    return std::move(contents_);
  }

 private:
  /// A router that has once been silent is not waited for again.
  std::optional<Answer> ask(Id router, const Question& question) {
    std::optional<Answer> answer = silent_.contains(router) ? std::nullopt : ask_(router, question);
    if (!answer) silent_.insert(router);
    return answer;
  }

  /// A router whose drain is over may be switched off.
  bool has_handed_over(Id router) const {
    for (const auto& [asked, survey] : surveys_) {
      for (const auto& [production, seats] : survey.seats) {
        if (std::ranges::count(seats, router) > 0) return false;
      }
    }
    return show_->nodes.at(router).is_drained;
  }

  template <class... Values>
  void lack(fmt::format_string<Values...> format, Values&&... values) {
    contents_.lacks.push_back(fmt::format(format, std::forward<Values>(values)...));
  }

  std::string names_of(const std::set<Id>& routers) const {
    std::set<std::string> names;
    for (const Id router : routers) names.insert(show_->name_of(router));
    return fmt::to_string(fmt::join(names, ", "));
  }

  /// What has been acknowledged is on two of the three seats' disks, so any two have it between them.
  void read_schedule(const Production& production) {
    std::map<Id, schedule::Point> read;
    schedule::Point furthest;
    for (const auto& [router, survey] : surveys_) {
      if (!survey.stored.contains(production.id)) continue;
      std::optional<Answer> answer = ask(router, ScheduleQuestion{production.id});
      const auto ledger = answer ? schedule::Ledger::restore(answer->schedule) : std::nullopt;
      if (!ledger || (read[router] = ledger->point()) <= furthest) continue;
      furthest = ledger->point();
      contents_.schedules[production.id] = std::move(answer->schedule);
    }
    if (!contents_.schedules.contains(production.id))
      return lack("the schedule of {}, since no router that answers has it", production.name);
    for (const auto& [router, survey] : surveys_) {
      const auto* seats = lookup(survey.seats, production.id);
      std::set<Id> unread = seats != nullptr ? std::set(seats->begin(), seats->end()) : std::set<Id>();
      std::erase_if(unread, [&](Id seat) { return read.contains(seat) && read[seat].era == furthest.era; });
      if (unread.size() >= 2)
        return lack("the last commands of {}, since {} did not give its schedule", production.name,
                    names_of(unread));
    }
  }

  void read_pages(Id router) {
    for (PageCursor cursor; const std::optional<Answer> answer = ask(router, cursor);) {
      for (const auto& [file, book] : answer->pages.books) contents_.pages[file].merge(book);
      if (answer->pages.is_last) return;
      cursor = answer->pages.next;
    }
  }

  Holdings read_index(Id router) {
    LogIndex index = ask(router, IndexQuestion{}).value_or(Answer{}).index;
    for (const auto& [id, volume] : index.volumes) contents_.volumes[id].merge(volume);
    return std::move(index.holdings);
  }

  /// Only those that no other router has given, or that were only guessed there.
  void read_rows(Id router, const Holdings& offered) {
    for (const auto& [volume, theirs] : offered.volumes) {
      for (const auto runs : {&HeldRows::rows, &HeldRows::sure}) {
        for (const RowRun& run : theirs.*runs) {
          for (const RowRun& gap : gaps_in(run, held_.of(volume).*runs))
            read_range(router, {volume, gap.first, gap.last});
        }
      }
    }
  }

  void read_range(Id router, RowRange range) {
    while (range.first <= range.last) {
      std::vector<AsRun> rows = ask(router, range).value_or(Answer{}).rows;
      std::erase_if(rows, [&](const AsRun& row) {
        return row.volume != range.volume || row.number > range.last || !is_well_formed(row);
      });
      if (rows.empty()) return;
      for (const AsRun& row : rows) {
        if (!has_row(held_.of(row.volume).rows, row.number)) ++contents_.rows;
        held_.add(row);
        range.last = std::min(range.last, row.number - 1);
      }
      take_rows_(rows);
    }
  }

  /// A row that the show itself has lost is no lack of the backup's.
  void judge_log(const std::map<Id, Holdings>& offered) {
    std::set<std::string> productions;
    for (const auto& [id, volume] : contents_.volumes) {
      if (!silent_.empty() && !volume.gaps(held_.of(id).rows, contents_.taken_at).empty())
        productions.insert(volume.production);
    }
    for (const auto& [router, holdings] : offered) {
      for (const auto& volume : holdings.volumes) {
        if (!held_.has_the_rows_of({{volume}})) productions.insert(volume.second.production.name);
      }
    }
    for (const std::string& production : productions) lack("some of the as-run log of {}", production);
  }

  ShowPtr show_;
  const Ask& ask_;
  const TakeRows& take_rows_;
  Contents contents_;
  std::map<Id, Answer> surveys_;  ///< By router.
  std::set<Id> silent_;
  Holdings held_;
};

}  // namespace

Contents gather(ShowTime now, const Version& version, const Ask& ask, const TakeRows& take_rows) {
  return Gatherer(now, version, ask, take_rows).gather();
}

}  // namespace framelock::backup
