// A plugin that keeps clang-tidy's checks out of system headers. It reports nothing from those anyway, but
// would spend most of its time on them. tidy.py builds and loads it. See journal/ci-time.md.
#include <clang/AST/ASTConsumer.h>
#include <clang/AST/ASTContext.h>
#include <clang/AST/DeclCXX.h>
#include <clang/Frontend/FrontendPluginRegistry.h>

namespace {

/// bugprone-forward-declaration-namespace looks for such a class's name in the system's headers too.
bool declares_an_unused_class(const clang::Decl* declaration) {
  if (const auto* space = llvm::dyn_cast<clang::NamespaceDecl>(declaration))
    return llvm::any_of(space->decls(), declares_an_unused_class);
  const auto* record = llvm::dyn_cast<clang::CXXRecordDecl>(declaration);
  return record != nullptr && !record->isImplicit() && !record->hasDefinition() && !record->isReferenced();
}

class OwnCodeOnly : public clang::ASTConsumer {
  void HandleTranslationUnit(clang::ASTContext& context) override {
    std::vector<clang::Decl*> own;
    for (clang::Decl* declaration : context.getTranslationUnitDecl()->decls()) {
      if (!context.getSourceManager().isInSystemHeader(declaration->getLocation()))
        own.push_back(declaration);
    }
    if (llvm::none_of(own, declares_an_unused_class)) context.setTraversalScope(own);
  }
};

class Plugin : public clang::PluginASTAction {
  std::unique_ptr<clang::ASTConsumer> CreateASTConsumer(clang::CompilerInstance&, llvm::StringRef) override {
    return std::make_unique<OwnCodeOnly>();
  }
  bool ParseArgs(const clang::CompilerInstance&, const std::vector<std::string>&) override { return true; }
  ActionType getActionType() override { return AddBeforeMainAction; }
};

const clang::FrontendPluginRegistry::Add<Plugin> kPlugin("own-code-only", "leaves system headers out");

}  // namespace
