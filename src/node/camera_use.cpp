#include "node/camera_use.h"

#include <fmt/core.h>

#include "node/scout.h"

namespace framelock {
namespace {

constexpr Duration kRetry = 100ms;
constexpr Duration kSlowRetry = 500ms;
constexpr Duration kTimeout = 2s;

bool has_part_in(const Show& show, const NodeConfig& node, const Production& production) {
  const auto is_used = [&](Id venue) { return std::ranges::count(production.venues, venue) > 0; };
  const auto is_taken = [&](Id output) { return show.outputs.at(output).delivery_to(node.id) != nullptr; };
  return node.key() == kRootKey || std::ranges::any_of(node.venues, is_used) ||
         std::ranges::any_of(production.outputs, is_taken);
}

/// If all of a node's productions end, their routers can still say which file they run.
std::set<Id> outlived_by_their_routers(const Show& show, const NodeConfig& node, const Show& next) {
  const auto stays = [&](Id router) { return next.nodes.contains(router); };
  std::set<Id> productions;
  for (const auto& [id, production] : show.productions) {
    if (has_part_in(show, node, production) && std::ranges::count_if(production.routers, stays) >= 2)
      productions.insert(id);
  }
  return productions;
}

/// A node that has been idle can ask the routers of those in which the new file gives it a part.
std::set<Id> about_to_use(const Show& show, const NodeConfig& node, const Show& next) {
  const NodeConfig* successor = lookup(next.nodes, node.id);
  std::set<Id> productions;
  for (const auto& [id, production] : next.productions) {
    if (successor != nullptr && show.productions.contains(id) && has_part_in(next, *successor, production))
      productions.insert(id);
  }
  return productions;
}

bool is_starting(const Node& node) { return dynamic_cast<const Scout*>(&node) != nullptr; }

bool is_router_in(const Show& show, Id id) {
  const NodeConfig* node = lookup(show.nodes, id);
  return node != nullptr && node->role == Role::kRouter;
}

std::set<Id> receivers_leaving_their_routers(const Show& show, const Show& next) {
  std::set<Id> receivers;
  for (const auto& [id, output] : show.outputs) {
    const Production* successor = lookup(next.productions, output.production);
    if (successor != nullptr && successor->routers == show.productions.at(output.production).routers)
      continue;
    for (const Delivery& delivery : output.deliveries) receivers.insert(delivery.receiver);
  }
  return receivers;
}

}  // namespace

RoutersInquiry::RoutersInquiry(Node& node, FileOf file_of, const Show& next, Patience patience, MonoTime now,
                               Done done)
    : node_(node),
      file_of_(std::move(file_of)),
      patience_(patience),
      done_(std::move(done)),
      number_(node.host().random()),
      next_digest_(next.digest),
      follows_(node.self().key() != kRootKey),
      query_{sources_dropped(node.show(), next)},
      old_heard_at_(now),
      receiver_stayed_at_(now),
      old_on_air_at_(now),
      next_try_(now),
      expires_(patience == Patience::kBrief ? now + kTimeout : kNever) {
  const Show& show = node.show();
  for (const auto& [id, output] : show.outputs) {
    if (!next.outputs.contains(id)) query_.outputs.insert(id);
  }
  if (!query_.sources.empty()) a_dropped_source_ = show.name_of(*query_.sources.begin()->second.begin());
  const std::set<Id> losing = productions_losing(show, query_.sources);
  for (const auto& [id, production] : show.productions) {
    if (next.productions.contains(id) && has_part_in(show, node.self(), production)) productions_.insert(id);
  }
  has_lasting_part_ = !productions_.empty();
  if (productions_.empty()) productions_ = outlived_by_their_routers(show, node.self(), next);
  if (productions_.empty()) productions_ = about_to_use(show, node.self(), next);
  needs_each_ = std::ranges::any_of(losing, [&](Id id) { return productions_.contains(id); });
  if (needs_each_) std::erase_if(productions_, [&](Id id) { return !losing.contains(id); });
  for (const Id id : productions_) {
    const Production& production = show.productions.at(id);
    routers_.insert(production.routers.begin(), production.routers.end());
  }
  for (const auto& [id, production] : next.productions) {
    const Production* was = lookup(show.productions, id);
    if (was != nullptr && was->routers == production.routers) continue;
    routers_.insert(production.routers.begin(), production.routers.end());
    new_lineups_[id].assign(production.routers.begin(), production.routers.end());
  }
  if (!std::ranges::all_of(routers_, [&](Id router) { return is_router_in(show, router); })) {
    for (const auto& [id, production] : show.productions) {
      if (has_part_in(show, node.self(), production))
        old_routers_.insert(production.routers.begin(), production.routers.end());
    }
    routers_.insert(old_routers_.begin(), old_routers_.end());
    if (!follows_) receivers_ = receivers_leaving_their_routers(show, next);
  }
  routers_.erase(node.self().id);
  if (patience == Patience::kUntilTaken) query_ = {};
  own_use_ = node.let_go(now, query_);
}

void RoutersInquiry::on_reply(MonoTime now, Id router, const CameraUseMessage& reply) {
  if (reply.number != number_ || !routers_.contains(router)) return;
  Reply& heard = replies_[router] = {std::get<CameraUses>(reply.what), reply.show_digest};
  for (const auto& [id, production] : node_.show().productions) {
    if (auto entry = heard.uses.extract(off_air_key(id))) heard.off_air[id] = std::move(entry.mapped());
  }
  if (reply.show_digest == node_.show().digest && !heard.uses.empty()) old_on_air_at_ = now;
  if (reply.show_digest != next_digest_ && old_routers_.contains(router)) old_heard_at_ = now;
}

/// One router that is on air will do if no other is heard, since the others may have moved.
bool RoutersInquiry::runs_next(Id production, bool is_last_look) const {
  std::vector<const Reply*> heard;
  for (const Id router : node_.show().productions.at(production).routers) {
    if (const Reply* reply = lookup(replies_, router)) heard.push_back(reply);
  }
  const auto on_next = std::ranges::count(heard, next_digest_, &Reply::show_digest);
  return on_next >= 2 ||
         (is_last_look && on_next == 1 && heard.size() == 1 && heard.front()->uses.contains(production));
}

/// They have left once all run the new file, apart from any that have been silent for a while.
void RoutersInquiry::watch_receivers(MonoTime now) {
  std::size_t on_next = 0;
  for (const Id receiver : receivers_) {
    const auto file = file_of_(now, receiver);
    if (file == next_digest_) {
      ++on_next;
    } else if (file) {
      receiver_stayed_at_ = now;
    }
  }
  have_receivers_left_ =
      on_next > 0 && (on_next == receivers_.size() || now >= receiver_stayed_at_ + kTimeout);
}

/// Its old routers may be off, or held on the old file by a crash. Spares that merely have the new file prove
/// nothing, so two must be on air on it. Routers that this file lacks may have begun afresh, unseen by the
/// old ones. So they count only once none of those is left on another file, or nothing airs what those
/// decide.
bool RoutersInquiry::is_on_air_elsewhere(MonoTime now, Id production) const {
  const bool are_old_gone = !old_routers_.contains(node_.self().id) && now >= old_heard_at_ + kTimeout;
  const bool do_strangers_count = are_old_gone || have_receivers_left_;
  const auto airs_it = [&](Id router) {
    if (!do_strangers_count && !is_router_in(node_.show(), router)) return false;
    const Reply* reply = lookup(replies_, router);
    return reply != nullptr && reply->show_digest == next_digest_ && reply->uses.contains(production);
  };
  const std::vector<Id>* lineup = lookup(new_lineups_, production);
  return lineup != nullptr && std::ranges::count_if(*lineup, airs_it) >= 2;
}

RoutersWord RoutersInquiry::word(MonoTime now, bool is_last_look) const {
  const auto runs = [&](Id production) {
    return runs_next(production, is_last_look) || is_on_air_elsewhere(now, production);
  };
  if (needs_each_ ? std::ranges::all_of(productions_, runs) : std::ranges::any_of(productions_, runs))
    return {.is_taken = true};
  RoutersWord word;
  for (const auto& [router, reply] : replies_) {
    if (reply.show_digest == next_digest_) continue;
    for (const auto& [production, use] : reply.uses) {
      if (!use.empty()) return {.refusal = use, .is_old_on_air = true};
      word.is_old_on_air |= reply.show_digest == node_.show().digest;
    }
  }
  // Spares can begin a production on a file that is refused. So that counts only once its own are over.
  const bool is_old_over = is_last_look ? !word.is_old_on_air : now >= old_on_air_at_ + kTimeout;
  const auto has_begun = [&](const auto& lineup) { return is_on_air_elsewhere(now, lineup.first); };
  if (!has_lasting_part_ && is_old_over && std::ranges::any_of(new_lineups_, has_begun))
    return {.is_taken = true};
  if (is_last_look) word.refusal = own_use_.empty() ? why_not_yet() : own_use_;
  return word;
}

/// For when no router on air objects. It is nothing if the routers do not say. Off air all three must run, so
/// that every asker hears two disks, and all decide alike. Their word then counts only for a reload. Those
/// that started before the asker had nobody to ask, and may themselves have refused the file.
std::optional<std::string> RoutersInquiry::use_in(Id production) const {
  const auto airs_it = [&](const auto& reply) { return reply.second.uses.contains(production); };
  if (std::ranges::any_of(replies_, airs_it)) return "";
  if (is_starting(node_)) return std::nullopt;
  // A router does not ask itself.
  auto consents = std::ranges::count(node_.show().productions.at(production).routers, node_.self().id);
  for (const auto& [router, reply] : replies_) {
    const std::string* use = lookup(reply.off_air, production);
    if (use == nullptr) continue;
    if (!use->empty() && reply.show_digest != next_digest_) return *use;
    ++consents;
  }
  return consents == 3 ? std::optional<std::string>("") : std::nullopt;
}

std::string RoutersInquiry::why_not_yet() const {
  if (a_dropped_source_.empty()) return "";
  for (const Id production : productions_) {
    const std::optional<std::string> use = follows_ ? std::nullopt : use_in(production);
    if (use && !use->empty()) return *use;
    if (follows_ ? runs_next(production, true) : use.has_value()) continue;
    return fmt::format("it drops {}, and the routers of {} {}", a_dropped_source_,
                       node_.show().name_of(production),
                       follows_ ? "have not taken it yet" : "do not say whether that is on air");
  }
  return "";
}

/// A query for no source ends the one before.
void RoutersInquiry::keep_sources(MonoTime now) {
  node_.let_go(now, {});
  for (const Id router : routers_) node_.send(now, router, Topic::kCameraUse, CameraUseMessage{number_, {}});
}

/// It waits for every router, since one that has dropped a camera already has nothing to say of it.
std::optional<MonoTime> RoutersInquiry::poll(MonoTime now) {
  watch_receivers(now);
  // A router that is starting has links, but answers nothing until it has chosen its own file.
  for (const Id router : old_routers_) {
    if (file_of_(now, router).value_or(next_digest_) != next_digest_) old_heard_at_ = now;
  }
  const bool is_brief = patience_ == Patience::kBrief;
  const bool waits_to_follow = !is_brief || (follows_ && !a_dropped_source_.empty() && !routers_.empty());
  const bool is_last_look = now >= expires_ || (!waits_to_follow && replies_.size() == routers_.size());
  if (const RoutersWord said = word(now, is_last_look);
      is_last_look || said.is_taken || !said.refusal.empty()) {
    if (!said.refusal.empty()) keep_sources(now);
    done_(said);
    return std::nullopt;
  }
  if (now < next_try_) return next_try_;
  const Attention attention = is_brief ? Attention::kActive : Attention::kSteady;
  for (const Id receiver : receivers_) node_.keep(now, receiver, attention);
  for (const Id router : routers_) {
    node_.keep(now, router, attention);
    node_.send(now, router, Topic::kCameraUse, CameraUseMessage{number_, query_});
  }
  return next_try_ = now + (is_brief ? kRetry : kSlowRetry);
}

}  // namespace framelock
