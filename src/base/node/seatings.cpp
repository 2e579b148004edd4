#include "node/seatings.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "catalogue/state.h"
#include "node/node.h"
#include "show/placing/carriers.h"
#include "show/placing/seats.h"

namespace framelock {
namespace {

constexpr Duration kAskAgainAfter = 200ms;

std::uint32_t hash_of(const SeatingTable& table) {
  const Buffer bytes = encode(table);
  return table.schedules.empty() ? 0 : XXH32(bytes.data(), bytes.size(), 0);
}

/// An ordered era that is only on record may never run, so it unseats nobody until it has.
bool is_left_out(const NodeConfig& node, const Seating& before, const Seating& running) {
  const bool may_have_been_seated =
      is_among(before.routers, node.id) || (before.generation == 0 && was_ordered(before.era));
  return node.role == Role::kRouter && may_have_been_seated && !is_among(running.routers, node.id);
}

}  // namespace

Seatings::Seatings(Node& node, Records& records)
    : node_(node),
      records_(records),
      table_(decode<SeatingTable>(records.get(kSeatsRecord).value_or(Buffer())).value_or(SeatingTable{})),
      digest_(hash_of(table_)),
      left_(decode<std::set<Id>>(records.get(kSeatsLeftRecord).value_or(Buffer())).value_or(std::set<Id>())) {
}

void Seatings::on_file(ShowPtr file) {
  file_ = std::move(file);
  sources_.clear();  // It has passed over what they said of productions that it lacked.
  const auto is_over = [&](const auto& each) { return has_ended(each.first, each.second); };
  if (file_->version != 0 && std::erase_if(table_.schedules, is_over) > 0) save();
}

void Seatings::seat_first_version() {
  if (file_->version != 1) return;
  for (const auto& [id, production] : file_->productions) learn(id, {.routers = production.wanted});
}

bool Seatings::has_ended(Id schedule, const Seating& seating) const {
  if (schedule == catalogue::kId) return seating.era < catalogue_era_of(file_->version);
  const Production* production = lookup(file_->productions, schedule);
  // A later addition than the file's, from before the catalogue's order, was undone by a restore.
  return production == nullptr || (production->added > 1 && seating.era < first_era(production->added)) ||
         (file_->version != 0 && seating.era >= first_era(production->added + 1) &&
          seating.era % first_era(1) < least_era(0, file_->version));
}

ShowPtr Seatings::take_show() {
  have_moved_ = false;
  std::map<Id, Routers> seats;
  for (const auto& [id, seating] : table_.schedules) seats[id] = seating.routers;
  ShowPtr show = with_seats(file_, seats);
  std::map<Id, std::uint64_t> eras;
  for (const auto& [id, production] : show->productions) eras[id] = of(id).era;
  // Those that an order has left behind may be airing another schedule.
  const auto goes_on = [&](Id id) {
    return eras_taken_[id] == eras.at(id) ||
           taken_->productions.at(id).routers == show->productions.at(id).routers;
  };
  if (taken_) show = with_relieved(show, *taken_, goes_on);
  eras_taken_ = std::move(eras);
  return taken_ = show;
}

Seating Seatings::of(Id schedule) const {
  const Seating* known = lookup(table_.schedules, schedule);
  return known != nullptr ? *known : Seating{};
}

void Seatings::learn(Id schedule, const Seating& seating) {
  const Seating known = of(schedule);
  if (seating <= known || has_ended(schedule, seating)) return;
  if (seating.generation != 0 && is_left_out(node_.self(), known, seating) && left_.insert(schedule).second)
    records_.put(kSeatsLeftRecord, encode(left_), {});
  have_moved_ |= seating.routers != known.routers;
  table_.schedules[schedule] = seating;
  save();
}

void Seatings::note_return(Id schedule) {
  if (left_.erase(schedule) > 0) records_.put(kSeatsLeftRecord, encode(left_), {});
}

void Seatings::save() {
  digest_ = hash_of(table_);
  records_.put(kSeatsRecord, encode(table_), {});
}

bool Seatings::has_news_of(MonoTime now, Id router) const {
  const LinkHealth& link = node_.link(now, router);
  const Source* source = lookup(sources_, router);
  return link.up && source != nullptr && source->merged == link.versions.seats;
}

Seating Seatings::known_at(Id peer, Id schedule) const {
  const Source* source = lookup(sources_, peer);
  const Seating* seating = source != nullptr ? lookup(source->table.schedules, schedule) : nullptr;
  return seating != nullptr ? *seating : Seating{};
}

void Seatings::hear_digest(MonoTime now, const NodeConfig& peer, std::uint32_t digest) {
  const bool is_its_media_peer = peer.role != Role::kDesk && node_.self().role == Role::kRouter;
  if (peer.role != Role::kRouter && !is_its_media_peer) return;
  Source& source = sources_[peer.id];
  if (digest == digest_) source = {.merged = digest, .ask_from = source.ask_from};
  if (source.merged == digest || now < source.ask_from) return;
  source.ask_from = now + kAskAgainAfter;
  to_ask_.insert(peer.id);
}

bool Seatings::on_message(MonoTime now, const Message& message) {
  if (message.topic == Topic::kSeatingsRequest) {
    node_.send(now, message.from, Topic::kSeatings, table_, Haste::kPrompt);
    return true;
  }
  const auto theirs = decode<SeatingTable>(message.body);
  if (!theirs) return false;
  if (node_.show().nodes.at(message.from).role == Role::kRouter) {
    for (const auto& [id, seating] : theirs->schedules) learn(id, seating);
  } else {
    sources_[message.from].table = *theirs;
  }
  sources_[message.from].merged = hash_of(*theirs);
  return true;
}

void Seatings::poll(MonoTime now) {
  for (const Id peer : std::exchange(to_ask_, {}))
    node_.send(now, peer, Topic::kSeatingsRequest, SeatingsRequest{}, Haste::kPrompt);
}

std::vector<std::string> Seatings::lost_by(const Pins& pins, const Approval& approval) const {
  const Show& running = node_.show();
  std::vector<std::string> losses;
  const auto check = [&](const Production& schedule) {
    std::vector<Id> removed;
    // The pins name every node.
    std::ranges::copy_if(schedule.routers, std::back_inserter(removed),
                         [&](Id router) { return !pins.workers.contains(router); });
    // A router that has gone and the one that stands in its place are one seat.
    const Routers seated = of(schedule.id).routers;
    int lost_seats = 0;
    for (std::size_t place = 0; place < seated.size(); ++place) {
      const bool has_gone = seated[place] != Id{} && !running.nodes.contains(seated[place]);
      if (has_gone || !pins.workers.contains(schedule.routers[place])) ++lost_seats;
    }
    if (removed.empty() || lost_seats < 2) return;
    losses.push_back(
        fmt::format("{} is held by {}; give it other routers, and remove these once it has moved",
                    schedule.name, list_names(running, removed)));
  };
  for (const auto& [id, production] : running.productions) {
    if (pins.routers.contains(id) && !approval.is_forced) check(production);
    // `has_ended` may have taken its seats for those of an addition that a restore undid.
    const bool are_unknown = catalogue_era_of(running.version) > 2 && of(id) == Seating{};
    if (const Routers* next = lookup(pins.routers, id);
        are_unknown && next != nullptr && !approval.is_forced &&
        !std::ranges::is_permutation(*next, production.wanted)) {
      losses.push_back(fmt::format(
          "it is not known which routers hold {}, so a move could take it off air, until an order",
          production.name));
    }
  }
  check(catalogue_of(running));
  return losses;
}

}  // namespace framelock
