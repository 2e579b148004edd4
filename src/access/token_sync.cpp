#include "access/token_sync.h"

namespace framelock {
namespace {

/// News is sent at once. These only renew leases, and make up for news that was lost.
constexpr Duration kQuestionGap = 400ms;
/// With less of a lease left, a witness is asked at each round and on every path.
constexpr Duration kShortLease = kTokenLease / 2;

}  // namespace

void TokenSync::learn(const KnownTokens& tokens) {
  known_.local = tokens.local;
  merge(tokens.shared);
  admissions_.publish({std::make_shared<const Grants>(known_.in_force()), confirmed_until_});
}

void TokenSync::merge(const TokenTable& table) {
  KnownTokens merged = known_;
  merged.merge(table);
  if (merged.shared != known_.shared) adopt(std::move(merged.shared));
}

void TokenSync::adopt(TokenTable table) {
  known_.shared = std::move(table);
  const Buffer bytes = encode(known_.shared);
  digest_ = XXH3_64bits(bytes.data(), bytes.size());
  table_.publish(known_.shared);
  admissions_.publish({std::make_shared<const Grants>(known_.in_force()), confirmed_until_});
  for (auto& [id, partner] : partners_) {
    partner.has_news = true;
    partner.first_asked = kNever;
    partner.has_table = false;
  }
  is_everywhere_ = false;
  next_round_ = MonoTime::min();
}

bool TokenSync::has_table(MonoTime now, Id router) const {
  const Partner* partner = lookup(partners_, router);
  return router == node_.self().id ? !may_be_replaced(now) : partner != nullptr && partner->has_table;
}

void TokenSync::note_everywhere() {
  is_everywhere_ = true;
  if (*withdrawn_everywhere_.get() != known_.shared.withdrawn)
    withdrawn_everywhere_.publish(known_.shared.withdrawn);
}

void TokenSync::on_show() {
  const NodeConfig& self = node_.self();
  std::erase_if(partners_, [&](const auto& entry) { return !node_.show().nodes.contains(entry.first); });
  for (auto& [id, partner] : partners_) partner.is_witness = false;
  const auto is_own = [&](const auto& entry) {
    return std::ranges::count(entry.second.routers, self.id) > 0;
  };
  // A desk asks the routers of every production, and so does a spare router.
  const bool asks_all = std::ranges::none_of(node_.show().productions, is_own);
  for (const auto& entry : node_.show().productions) {
    if (!asks_all && !is_own(entry)) continue;
    for (const Id router : entry.second.routers) {
      if (router != self.id) partners_[router].is_witness = true;
    }
  }
  on_new_show(node_.show());
}

MonoTime TokenSync::poll(MonoTime now) {
  if (now < next_round_) return next_round_;
  started_ = started_.value_or(now);
  on_round();
  for (auto& [id, partner] : partners_) {
    const bool is_pressing = std::exchange(partner.has_news, false) ||
                             (partner.is_witness && partner.confirmed_until < now + kShortLease);
    if (!is_pressing && (!partner.is_witness || now < partner.next_question)) continue;
    partner.next_question = now + kQuestionGap;
    partner.first_asked = std::min(partner.first_asked, now);
    if (partner.is_witness) node_.keep(now, id, Attention::kIdle);
    node_.send(now, id, Topic::kTokens, TokenMessage(TokenQuestion{now, digest_, is_everywhere_}),
               is_pressing ? Haste::kUrgent : Haste::kQuiet);
  }
  return next_round_ = node_.slow_beat_after(now);
}

void TokenSync::on_message(MonoTime now, const Message& message) {
  const auto body = decode<TokenMessage>(message.body);
  if (!body) {
    ++malformed_;
  } else if (const auto* question = std::get_if<TokenQuestion>(&*body)) {
    answer(now, message.from, *question);
  } else {
    take(now, message.from, std::get<TokenAnswer>(*body));
  }
}

void TokenSync::answer(MonoTime now, Id asker, const TokenQuestion& question) {
  const bool differs = question.digest != digest_;
  if (!differs && question.is_everywhere && !is_everywhere_) note_everywhere();
  // The question goes back at the next round and no sooner, or two that differ would keep each other asking.
  partners_[asker].has_news |= differs;
  const TokenAnswer answer{question.asked, now < confirmed_until_,
                           differs ? std::optional(known_.shared) : std::nullopt, may_be_replaced(now)};
  node_.send(now, asker, Topic::kTokens, TokenMessage(answer), differs ? Haste::kUrgent : Haste::kRoutine);
}

void TokenSync::take(MonoTime now, Id from, const TokenAnswer& answer) {
  if (answer.table) merge(*answer.table);
  Partner* partner = lookup(partners_, from);
  if (partner == nullptr || !partner->is_witness || answer.asked > now) return;
  partner->has_table |= !answer.table && !answer.may_be_replaced && answer.asked >= partner->first_asked;
  const auto has_reached = [&](const auto& entry) {
    return std::ranges::count_if(entry.second.routers, [&](Id router) { return has_table(now, router); }) >=
           2;
  };
  if (!is_everywhere_ && std::ranges::all_of(node_.show().productions, has_reached)) note_everywhere();
  if (node_.self().role == Role::kDesk && !answer.is_confirmed) return;
  partner->confirmed_until = std::max(partner->confirmed_until, answer.asked + kTokenLease);
  confirmed_until_ = std::max(confirmed_until_, partner->confirmed_until);
  admissions_.publish({admissions_.get()->grants, confirmed_until_});
}

bool TokenSync::may_command(MonoTime now, const std::string& token_hash, Id router) const {
  const Partner* partner = lookup(partners_, router);
  return partner != nullptr && now < partner->confirmed_until &&
         !known_.shared.withdrawn.contains(token_hash);
}

void TokenSync::add_status(MonoTime now, Status& status) const {
  status.add("malformed_messages_total", {{"part", "tokens"}}, static_cast<double>(malformed_));
  if (node_.self().role != Role::kDesk || now < confirmed_until_ ||
      now < started_.value_or(now) + kTokenLease)
    return;
  status.alarm(
      "tokens_unconfirmed", node_.self().name,
      "No production's routers confirm this desk's tokens, so a withdrawal made here or elsewhere may not "
      "have spread. Until they do, it sends no command and shows no picture.");
}

}  // namespace framelock
