#include "desk/api/panels/labels.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/join.hpp>
#include <set>

namespace framelock {
namespace {

using Words = std::vector<std::string>;
using Given = std::map<std::string, std::vector<std::string>>;

constexpr char kUnknownLetter = '?';
constexpr std::string_view kCounterDigits = "ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";

/// Latin letters lose their accents.
std::string ascii(std::string_view utf8) {
  constexpr std::size_t kFirstAccented = 0xc0;
  constexpr std::string_view kPlain =
      "AAAAAAACEEEEIIIIDNOOOOOxOUUUUYTsaaaaaaaceeeeiiiidnooooo-ouuuuyty"
      "AaAaAaCcCcCcCcDdDdEeEeEeEeEeGgGgGgGgHhHhIiIiIiIiIiIiJjKkkLlLlLlL"
      "lLlNnNnNnnNnOoOoOoOoRrRrRrSsSsSsSsTtTtTtUuUuUuUuUuUuWwYyYZzZzZzs";
  std::string text;
  for (std::size_t at = 0; at < utf8.size(); ++at) {
    const auto byte = static_cast<unsigned char>(utf8[at]);
    if (byte < 0x80) {
      text += utf8[at];
    } else if (byte >= 0xc0) {
      const bool is_pair = byte < 0xe0 && at + 1 < utf8.size();
      const std::size_t letter = is_pair ? (byte & 0x1f) << 6 | (utf8[at + 1] & 0x3f) : 0;
      text += letter - kFirstAccented < kPlain.size() ? kPlain[letter - kFirstAccented] : kUnknownLetter;
    }
  }
  return text;
}

bool is_number(const std::string& word) { return std::isdigit(word.front()) != 0; }

/// "goal-left2" and "GoalLeft 2" both give "goal", "Left", "2".
Words words_of(const std::string& text) {
  Words words;
  char last = ' ';
  for (const char letter : text) {
    const bool starts_word = std::isalnum(last) == 0 ||
                             (std::isdigit(last) != 0) != (std::isdigit(letter) != 0) ||
                             (std::islower(last) != 0 && std::isupper(letter) != 0);
    last = letter;
    if (std::isalnum(letter) == 0) continue;
    if (starts_word) words.emplace_back();
    words.back() +=
        static_cast<char>(starts_word && words.size() > 1 ? std::toupper(letter) : std::tolower(letter));
  }
  return words;
}

/// The longest words lose letters first, and then the middle ones go. A last number is kept longest, since
/// like cameras differ in nothing else.
std::string shorten(Words words, std::size_t length) {
  const auto to_spare = [](const std::string& word) { return is_number(word) ? 0 : word.size() - 1; };
  while (boost::join(words, "").size() > length) {
    const auto longest = std::ranges::max_element(words.rbegin(), words.rend(), {}, to_spare);
    if (to_spare(*longest) > 0) {
      longest->pop_back();
    } else if (words.size() > 2) {
      words.erase(words.end() - 2);
    } else if (words.size() == 2) {
      words.front().pop_back();
    } else {
      words.front().erase(0, 1);
    }
    std::erase(words, "");
  }
  return boost::join(words, "");
}

/// The initials of the middle words, and then all letters but initials.
std::string spare_letters_of(const Words& words) {
  std::string letters;
  for (std::size_t word = 1; word + 1 < words.size(); ++word) letters += words[word].front();
  for (const std::string& word : words) letters += word.substr(1);
  return letters;
}

/// "A", "B" and so on. Letters come first, since a digit would pass for part of a camera's number.
std::string counter(std::size_t count) {
  std::string text;
  for (std::size_t rest = count + 1; rest > 0; rest = (rest - 1) / kCounterDigits.size())
    text.insert(text.begin(), kCounterDigits[(rest - 1) % kCounterDigits.size()]);
  return text;
}

/// Hands out each label once.
class Register {
 public:
  bool claim(const std::string& label) { return taken_.insert(boost::to_upper_copy(label)).second; }

  /// `prefix` and then `text`, shortened. If that is taken, another of the text's letters stands in for one,
  /// or at last it ends in a counter.
  std::string claim_short(const std::string& prefix, const std::string& text, std::size_t length) {
    const std::size_t room = length - prefix.size();
    const Words words = words_of(text);
    std::string label = prefix + shorten(words, room);
    if (!words.empty() && claim(label)) return label;

    if (label.size() == length) {
      for (const char letter : spare_letters_of(words)) {
        label[length - (words.size() > 1 ? 2 : 1)] = letter;  // A last word, such as "left", says most.
        if (claim(label)) return label;
      }
    }
    for (std::size_t count = 0; counter(count).size() <= room; ++count) {
      label = prefix + shorten(words, room - counter(count).size()) + counter(count);
      if (claim(label)) break;
    }
    return label;  // It is a second use only if other labels have left nothing free.
  }

 private:
  std::set<std::string> taken_;
};

/// The longest of its labels that fits, or else the shortest, or else its name.
std::string preferred(const std::string& name, const Given& given, std::size_t length) {
  const auto own = given.find(name);
  if (own == given.end()) return ascii(name);
  const auto fitting =
      std::ranges::find_if(own->second, [&](const auto& label) { return label.size() <= length; });
  return fitting != own->second.end() ? *fitting : own->second.back();
}

/// A venue or a production.
std::string owner_of(const std::string& name) { return name.substr(0, name.find('/')); }

/// By owner, how its labels begin: "WE", "WEM" or "WEM/".
std::map<std::string, std::string> prefixes_of(const std::vector<std::string>& names, const Given& given,
                                               std::size_t length) {
  const std::size_t letters = length <= 4 ? 2 : 3;
  Register codes;
  std::map<std::string, std::string> prefixes;
  for (const std::string& name : names) {
    const std::string code = preferred(owner_of(name), given, letters);
    if (!given.contains(owner_of(name)) || code.size() > letters) continue;
    codes.claim(prefixes[owner_of(name)] = code);
  }
  for (const std::string& name : names) {
    if (name.empty() || prefixes.contains(owner_of(name))) continue;
    prefixes[owner_of(name)] =
        boost::to_upper_copy(codes.claim_short("", preferred(owner_of(name), given, letters), letters));
  }
  for (auto& [owner, prefix] : prefixes) prefix += length > 8 ? "/" : "";
  return prefixes;
}

}  // namespace

std::vector<std::string> make_labels(const std::vector<std::string>& names, const Given& given,
                                     std::size_t length) {
  Register taken;
  std::vector<std::string> labels(names.size());
  for (std::size_t at = 0; at < names.size(); ++at) {
    const std::string label = preferred(names[at], given, length);
    if (given.contains(names[at]) && label.size() <= length) taken.claim(labels[at] = label);
  }
  const auto prefixes = prefixes_of(names, given, length);
  for (std::size_t at = 0; at < names.size(); ++at) {
    const std::string& name = names[at];
    if (name.empty() || !labels[at].empty()) continue;
    const std::string whole = preferred(name, given, length);
    if (given.contains(name)) {
      labels[at] = taken.claim_short("", whole, length);
    } else if (whole.size() <= length && whole.find(kUnknownLetter) == std::string::npos &&
               !given.contains(owner_of(name)) && taken.claim(whole)) {
      labels[at] = whole;
    } else {
      labels[at] = taken.claim_short(prefixes.at(owner_of(name)), whole.substr(whole.find('/') + 1), length);
    }
  }
  return labels;
}

std::vector<std::string> label_numbers(const std::vector<std::string>& names, const NumberHistory& history,
                                       Given given, std::size_t length) {
  std::set<std::string> in_show(names.begin(), names.end());
  for (const std::string& name : names) in_show.insert(owner_of(name));
  std::map<std::size_t, std::string> holders;
  for (std::size_t number = 0; number < names.size(); ++number) holders[number] = names[number];
  for (const FreedNumber& freed : history.freed) {
    if (in_show.contains(freed.name) || !holders[freed.number].empty()) continue;
    holders[freed.number] = freed.name;
    for (const auto& labels : freed.labels) {
      if (!in_show.contains(labels.first)) given.insert(labels);
    }
  }

  std::vector<std::size_t> turns;
  const std::set<std::size_t> reused(history.reused.begin(), history.reused.end());
  for (const auto& [number, name] : holders) {
    if (!reused.contains(number)) turns.push_back(number);
  }
  turns.insert(turns.end(), history.reused.begin(), history.reused.end());
  std::vector<std::string> choosers;
  choosers.reserve(turns.size());
  for (const std::size_t number : turns) choosers.push_back(holders[number]);
  const std::vector<std::string> chosen = make_labels(choosers, given, length);

  std::vector<std::string> labels(names.size());
  for (std::size_t turn = 0; turn < turns.size(); ++turn) {
    if (turns[turn] < names.size() && !names[turns[turn]].empty()) labels[turns[turn]] = chosen[turn];
  }
  return labels;
}

}  // namespace framelock
