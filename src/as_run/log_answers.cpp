// What a router answers to desks and other routers.
#include "as_run/eras.h"
#include "as_run/log.h"

namespace framelock {

void AsRunLog::answer(MonoTime now, Id asker, std::uint64_t number, const AsRunQuestion& question) {
  look_at_disk();
  if (!on_disk_) return;

  AsRunAnswer begun{.edition = edition(), .time = time_};
  const auto* query = std::get_if<AsRunQuery>(&question.what);
  const auto* range = std::get_if<RowRange>(&question.what);
  if (query == nullptr && range == nullptr) {
    begun.index = index_for(asker, {.productions = kept_by(*show_, volumes_.all(), asker)});
    return node_.send(now, asker, Topic::kAsRun, AsRunMessage{number, std::move(begun)}, Haste::kRoutine);
  }
  if (query != nullptr && question.wants_index) begun.index = index_for(asker, query->search);

  // On the disk's thread.
  const auto reply = [this, asker, number, begun = std::move(begun)](AsRunPage page) {
    AsRunAnswer whole = begun;
    whole.page = std::move(page);
    node_.post([this, asker, made_in = begun.edition,
                body = encode(AsRunMessage{number, std::move(whole)})](MonoTime later) {
      // The index was made before the disk was read. Whoever asked asks again.
      if (made_in == edition()) node_.send_bytes(later, asker, Topic::kAsRun, body);
    });
  };
  // The rows that wait are read first, since they may move to the disk meanwhile.
  if (query != nullptr) {
    AsRunQuery wider = *query;
    for (const auto& [id, volume] : volumes_.all()) {
      const std::optional<WindBack>& back = volume.head.wind_back;
      if (back && volume.head.last_row >= wider.search.from)
        wider.search.filed_from = std::min(wider.search.filed_from, back->filed_at);
    }
    disk_.read(wider, [reply, wider, waiting = waiting_.rows().read(wider)](AsRunPage saved) {
      reply(join_pages(std::move(saved), waiting, wider));
    });
    return;
  }
  disk_.read_range(*range, [reply, waiting = waiting_.rows().read_range(*range)](std::vector<AsRun> rows) {
    std::ranges::copy(waiting, std::back_inserter(rows));
    std::ranges::sort(rows, std::greater(),
                      [](const AsRun& row) { return std::pair(row.number, !row.is_guess); });
    rows.resize(std::min(rows.size(), kMaxAsRunPage));
    reply({std::move(rows)});
  });
}

/// Whether one of its productions has only an earlier release's rows. Until that has started, this store may
/// prove to be a rehearsal's, so no router is told of such rows.
bool AsRunLog::awaits_upgrade() const {
  std::map<std::string, bool> has_started;
  for (const auto& [id, volume] : volumes_.all()) has_started[volume.production] |= !volume.is_only_found();
  return std::ranges::any_of(
      has_started, [&](const auto& each) { return !each.second && followed(each.first) != nullptr; });
}

/// A router is told all about the logs that it keeps, and a desk about those that it searches.
void AsRunLog::note_lease(const std::string& production, std::optional<ShowTime> ended) {
  if (ended) {
    unleased_[production] = *ended;
  } else {
    unleased_.erase(production);
  }
}

LogIndex AsRunLog::index_for(Id asker, const AsRunSearch& search) const {
  LogIndex index{.holdings = holdings(), .left = left_volumes(), .unstarted = unstarted_};
  const bool is_search = show_->nodes.at(asker).role == Role::kDesk;
  std::set<std::string> in_full = search.productions;
  if (is_search) {
    index.eras = eras_heard_of(node_);
    index.unleased = unleased_;
    in_full = kept_by(*show_, volumes_.all(), node_.self().id);
    for (const auto& [id, held] : index.holdings.volumes) in_full.insert(held.production.name);
    std::erase_if(in_full, [&](const std::string& production) { return !is_sought(search, production); });
  }
  index.volumes =
      volumes_.select([&](const std::string& production) { return in_full.contains(production); });
  std::erase_if(index.holdings.volumes,
                [&](const auto& held) { return !in_full.contains(held.second.production.name); });
  if (!is_search && awaits_upgrade()) {
    const auto is_old = [&](const auto& each) {
      const Volume* volume = lookup(volumes_.all(), each.first);
      return volume == nullptr || volume->is_only_found();
    };
    std::erase_if(index.volumes, is_old);
    std::erase_if(index.holdings.volumes, is_old);
  }
  return index;
}

}  // namespace framelock
