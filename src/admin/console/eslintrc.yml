root: true
env: {browser: true, es6: true}
parserOptions: {ecmaVersion: 2019, sourceType: module}
extends: eslint:recommended
rules:
  eqeqeq: error
  indent: [error, 2]
  max-len: [error, 120]
  no-eval: error
  no-restricted-properties: [error, {property: innerHTML}, {property: outerHTML}, {property: insertAdjacentHTML}]
  no-shadow: error
  no-var: error
  prefer-const: error
  quotes: [error, double]
  semi: error
