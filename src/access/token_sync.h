// Keeps the token table the same at every desk, by gossip through the routers.
//
// Desks ask routers, and routers ask each other, whether their tables agree. Whoever differs is sent the
// other's table, and merges it. The routers are the witnesses because no cut happens without them: a desk
// that is back from a stop needs no other desk to catch up, and one that cannot catch up had no way to cut.
#pragma once

#include "access/grant.h"
#include "node/node.h"

namespace framelock {

/// An answer counts for this long from the moment at which it was asked for.
inline constexpr Duration kTokenLease = 2s;

struct TokenQuestion {
  MonoTime asked;  ///< By the asker's clock.
  std::uint64_t digest = 0;
  /// The asker knows that the routers of every production have the withdrawals in that table.
  bool is_everywhere = false;
};

struct TokenAnswer {
  MonoTime asked;
  /// This router has lately agreed with another, so it cannot have missed what two of the three knew.
  bool is_confirmed = false;
  std::optional<TokenTable> table;  ///< If its digest is not the asker's.
  bool may_be_replaced = false;     ///< Others may run one of its productions, out of its reach.
};

/// Topic::kTokens.
using TokenMessage = std::variant<TokenQuestion, TokenAnswer>;

/// What a desk's API server goes by.
struct Admissions {
  std::shared_ptr<const Grants> grants = std::make_shared<const Grants>();
  /// After this, a withdrawal may have been missed.
  MonoTime confirmed_until = MonoTime::min();
};

/// A part of each desk and router, on its control thread.
class TokenSync {
 public:
  explicit TokenSync(Node& node) : node_(node) { adopt({}); }

  /// Takes in what this machine's files say. It may also be called before the node's threads start.
  void learn(const KnownTokens& tokens);
  void on_show();
  void on_message(MonoTime now, const Message& message);
  MonoTime poll(MonoTime now);
  void add_status(MonoTime now, Status& status) const;

  /// Whether a command that came in under this token may go to that router now.
  bool may_command(MonoTime now, const std::string& token_hash, Id router) const;

  // Any thread may read these.
  const Latest<Admissions>& admissions() const { return admissions_; }
  const Latest<TokenTable>& table() const { return table_; }
  /// The withdrawals that two routers of every production are known to have. A router confirms a desk only
  /// after it has compared with another, so these are dead at every desk within a lease.
  const Latest<std::set<std::string>>& withdrawn_everywhere() const { return withdrawn_everywhere_; }

  // Set these before the node's threads start.
  /// Called on each slow beat, and as soon as the table has changed.
  std::function<void()> on_round = [] {};
  /// As in TokenAnswer.
  std::function<bool(MonoTime)> may_be_replaced = [](MonoTime /*now*/) { return false; };
  std::function<void(const Show&)> on_new_show = [](const Show& /*show*/) {};

 private:
  struct Partner {
    bool is_witness = false;  ///< It is asked regularly. Any other is asked only when there is news.
    bool has_news = false;    ///< One of the two may know more.
    MonoTime next_question = MonoTime::min();
    MonoTime confirmed_until = MonoTime::min();
    MonoTime first_asked = kNever;  ///< About the present table.
    bool has_table = false;         ///< It has said that its table is the present one.
  };

  bool has_table(MonoTime now, Id router) const;
  void note_everywhere();
  void merge(const TokenTable& table);
  void adopt(TokenTable table);
  void answer(MonoTime now, Id asker, const TokenQuestion& question);
  void take(MonoTime now, Id from, const TokenAnswer& answer);

  Node& node_;
  KnownTokens known_;
  std::uint64_t digest_ = 0;
  bool is_everywhere_ = false;
  std::map<Id, Partner> partners_;
  MonoTime confirmed_until_ = MonoTime::min();
  std::optional<MonoTime> started_;
  MonoTime next_round_ = MonoTime::min();
  std::uint64_t malformed_ = 0;
  Latest<Admissions> admissions_;
  Latest<TokenTable> table_;
  Latest<std::set<std::string>> withdrawn_everywhere_;
};

}  // namespace framelock
